//! Forged receipts and records, and true ones that come close to them.

use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_format::*;
use serde::{Deserialize, Serialize};

use crate::chains::*;

#[derive(Serialize, Deserialize)]
pub struct Case {
    pub name: String,
    pub manifest: String,
    settled: Option<Header>,
    #[serde(flatten)]
    proof: Proof,
    pub error: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Proof {
    Receipt(Receipt),
    Account { address: Address, receipt: AccountReceipt },
}

impl Case {
    pub fn flaw(&self, manifest: &Manifest) -> Option<String> {
        let settled = self.settled.as_ref();
        let flaw = match &self.proof {
            Proof::Receipt(receipt) => receipt.verify(manifest, settled).err(),
            Proof::Account { address, receipt } => receipt.verify(manifest, address, settled).err(),
        };
        flaw.map(|it| match it {
            BadReceipt::Certificate(bad) => format!("{bad:?}"),
            bad => format!("{bad:?}"),
        })
    }

    fn settled_on(self, header: Header) -> Self {
        Self { settled: Some(header), ..self }
    }
}

fn case(name: &str, manifest: &str, proof: Proof, error: &str) -> Case {
    let error = (!error.is_empty()).then(|| error.into());
    Case { name: name.into(), manifest: manifest.into(), settled: None, proof, error }
}

/// The first manifest's keys sign the last header of the `chain` that begins with a payment in `own`.
fn by_first_keys(own: Header, chain: fn(&Header) -> Vec<Header>, holds: Vec<Hold>) -> Receipt {
    let own = paying(own, &payment(1_000_000));
    receipt(payment(1_000_000), &own, saved(&chain(&own), &first(), holds))
}

fn alone(own: &Header) -> Vec<Header> {
    vec![own.clone()]
}

fn far(own: &Header) -> Vec<Header> {
    let chain = std::iter::successors(Some(own.clone()), |it| Some(next(it, 2)));
    chain.take(MAX_OPEN_ROUNDS as usize + 1).collect()
}

fn version_1(number: u64, holders: &Manifest) -> Proof {
    Proof::Receipt(by_first_keys(header_v1(number), alone, true_holds(holders)))
}

fn no_record(headers: &[Header], holders: &Manifest) -> Proof {
    let SnapshotReceipt { snapshot, later, holds } = saved(headers, &first(), true_holds(holders));
    let account = AccountProof { salt: headers[0].accounts_salt(), ..AccountProof::default() };
    let address = Address::new(key(2).public(), Some(key(3).public()));
    Proof::Account { address, receipt: AccountReceipt { account, snapshot, later, holds } }
}

/// With a true descent from the present members to the true header 7.
fn with_true_descent(mut receipt: Receipt) -> Proof {
    let mut later = next(&header_v1(7), 3);
    later.turn(&first(), &rekeyed());
    let ancestors = Ancestor::path((8, 7), |_| Ok::<_, ()>(later.clone())).flatten().collect();
    let descent = Descent::new(&certified(later, &rekeyed()), ancestors, 7);
    receipt.snapshot.descent = descent.map(Box::new);
    Proof::Receipt(receipt)
}

pub fn cases() -> Vec<Case> {
    use Proof::Receipt as Of;
    const FORMER: &str = "FormerMembers";
    let (old, new) = (header(&first(), 7), true_holds(&rekeyed()));
    let turning = Changing::Turning { next: rekeyed().hash(), round: 8 };
    let fallen = |own: &Header| fallen_after(own).into();
    let unheld = || by_first_keys(header_v1(7), alone, Vec::new());
    let elsewhere = Header { head: HeadId([1; 32]), ..header_v1(9) };
    vec![
        case("version 1, held by its signers", "first", version_1(7, &first()), ""),
        case("version 1, held after a firm has left", "fewer", version_1(7, &fewer()), ""),
        case("version 1 by a replaced key", "rekeyed", version_1(7, &rekeyed()), FORMER),
        case("version 1 by the founders alone", "joined", version_1(7, &joined()), FORMER),
        case(
            "version 1 by a replaced key, after a stay",
            "stayed",
            version_1(7, &stayed().0),
            FORMER,
        ),
        case("version 1 above a stay's header", "stayed", version_1(400, &stayed().0), "Undone"),
        case("version 1 by a replaced key, below the settlement", "rekeyed", Of(unheld()), FORMER)
            .settled_on(header(&rekeyed(), 500)),
        case("version 1 below the settlement", "first", Of(unheld()), "").settled_on(header_v1(9)),
        case("version 1 below another head's settlement", "first", Of(unheld()), "NeedsSettlement")
            .settled_on(elsewhere),
        case(
            "version 1 by a replaced key, with the true header's descent",
            "rekeyed",
            with_true_descent(by_first_keys(header_v1(7), alone, new.clone())),
            "Links",
        ),
        case(
            "version 3 by a replaced key",
            "rekeyed",
            Of(by_first_keys(old.clone(), alone, new.clone())),
            "Holds",
        ),
        case(
            "a turning header by a replaced key",
            "rekeyed",
            Of(by_first_keys(with_step(old.clone(), Some(turning)), alone, new.clone())),
            "Holds",
        ),
        case(
            "version 1 after version 3, by a replaced key",
            "rekeyed",
            Of(by_first_keys(old.clone(), fallen, new)),
            "Links",
        ),
        case(
            "version 1 after version 3",
            "first",
            Of(by_first_keys(old.clone(), fallen, true_holds(&first()))),
            "Links",
        ),
        case("64 below a certificate", "first", Of(by_first_keys(header_v1(7), far, vec![])), ""),
        case(
            "64 below a certificate by a replaced key",
            "rekeyed",
            Of(by_first_keys(header_v1(7), far, vec![])),
            FORMER,
        ),
        case("no record", "first", no_record(&[header_v1(7)], &first()), ""),
        case(
            "no record, by a replaced key",
            "rekeyed",
            no_record(&[header_v1(7)], &rekeyed()),
            FORMER,
        ),
        case(
            "no record in version 3, by a replaced key",
            "rekeyed",
            no_record(&fallen_after(&old), &rekeyed()),
            "Links",
        ),
    ]
}
