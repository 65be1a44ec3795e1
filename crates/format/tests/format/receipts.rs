//! Receipts: what they prove, and what they keep to themselves.

use std::io;
use std::sync::Arc;

use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_format::*;

use crate::fixture::*;

pub fn body() -> Body {
    let output = Output { reference: b"invoice 7".into(), ..Output::new(25, address(2, Some(3))) };
    Body::new(vec![EntryId([0xee; 32])], vec![output])
}

pub fn applied() -> Vec<Hash> {
    let mut ids = leaves(5);
    ids[2] = Hash(body().id().0);
    ids
}

/// Snapshot 7, which applied `body()`, and those after it. All but the last are saved.
struct Chain {
    headers: Vec<Header>,
    uncertified: Vec<u64>,
}

impl Chain {
    fn new(mut header: Header, last: u64) -> Self {
        set_applied(&mut header, applied(), Hash([0x99; 32]));
        let mut headers = vec![header.clone()];
        while header.number < last {
            let number = header.number + 1;
            header.begin_round(&RoundInputs { number, ..round(true) }, 2);
            set_applied(&mut header, Vec::new(), Hash::default());
            headers.push(header.clone());
        }
        Self { headers, uncertified: Vec::new() }
    }

    fn holds(&self, numbers: [u64; 3]) -> Vec<Hold> {
        let hold = |(key, number): (&SecretKey, u64)| {
            let held = &self.headers[number as usize - 7];
            let beat = crate::beats::full_beat(self.headers.last().unwrap(), held, key);
            if held.is_signed_in_beats() {
                beat.parts(held.head).hold.unwrap()
            } else {
                hold_v2(held, key)
            }
        };
        head_keys().iter().zip(numbers).map(hold).collect()
    }

    fn receipt(&self, holds: Vec<Hold>) -> Receipt {
        Receipt::assemble(body(), &self.headers[0], applied(), holds, self).unwrap().unwrap()
    }

    fn held(&self, numbers: [u64; 3]) -> Receipt {
        self.receipt(self.holds(numbers))
    }
}

impl Snapshots for Chain {
    fn saved(&self) -> u64 {
        self.headers.last().unwrap().number - 1
    }

    fn header(&self, number: u64) -> io::Result<Option<Header>> {
        Ok(self.headers.get(number as usize - 7).cloned())
    }

    fn certificate(&self, number: u64) -> io::Result<Option<Arc<Certificate>>> {
        let header = self.header(number)?.filter(|_| !self.uncertified.contains(&number));
        Ok(header.map(certify).map(Arc::new))
    }
}

fn recent() -> Chain {
    Chain::new(header_v2(), 9)
}

/// The same numbers, signed again with other contents.
fn rival() -> Chain {
    Chain::new(Header { inputs: Hash([1; 32]), ..header_v2() }, 9)
}

fn far() -> Receipt {
    Chain::new(header_v2(), 8 + MAX_OPEN_ROUNDS).receipt(Vec::new())
}

fn linked() -> Receipt {
    Chain { uncertified: vec![7], ..recent() }.held([8; 3])
}

/// Under a header of version 3, and under one of version 2 that such a header follows.
pub fn of_version_3() -> [Receipt; 2] {
    let mut upgraded = Chain { uncertified: vec![7], ..Chain::new(header_v2(), 7) };
    for number in [8, 9] {
        let mut header = upgraded.headers.last().unwrap().clone();
        header.begin_round(&RoundInputs { number, ..round(true) }, 3);
        upgraded.headers.push(header);
    }
    [Chain::new(crate::accounts::header_v3(), 9).held([7, 9, 8]), upgraded.held([8, 9, 8])]
}

#[test]
fn receipts_verify_in_version_3_and_across_the_upgrade_to_it() {
    for receipt in of_version_3() {
        let read: Receipt =
            serde_json::from_str(&serde_json::to_string(&receipt).unwrap()).unwrap();
        assert_eq!(read.verify(&manifest(), None), Ok(7));
    }
}

/// Each with the header that the head settled on, if the verifier knows one. The valid ones prove
/// snapshot 7.
pub fn cases() -> Vec<(Case<Receipt, BadReceipt>, Option<Header>)> {
    use BadReceipt::*;
    let settled = |name, header, expected, change| {
        (Case::new(name, recent().held([7; 3]), expected, change), header)
    };
    let open = |name, expected, change| settled(name, None, expected, change);
    vec![
        open("held by all", Ok(()), |_| {}),
        open("later holds", Ok(()), |it| *it = recent().held([7, 9, 8])),
        open("linked to a later certificate", Ok(()), |it| *it = linked()),
        open("64 snapshots before a certificate", Ok(()), |it| *it = far()),
        open("without its transfer", Ok(()), |it| it.transfer = None),
        open("a version 1 header, held since", Ok(()), |it| {
            *it = Chain::new(header(), 9).held([9; 3])
        }),
        open("a version 1 header linked to a version 2 certificate", Ok(()), |it| {
            *it = Chain { uncertified: vec![7], ..Chain::new(header(), 9) }.held([8, 9, 8])
        }),
        settled("no holds, settled at it", Some(recent().headers[0].clone()), Ok(()), |it| {
            it.holds.clear()
        }),
        settled("no holds, settled after it", Some(recent().headers[1].clone()), Ok(()), |it| {
            *it = recent().receipt(rival().holds([8; 3]))
        }),
        settled(
            "no holds, settled before it",
            Some(Header { number: 6, ..header_v2() }),
            Err(NeedsSettlement),
            |it| it.holds.clear(),
        ),
        settled(
            "no holds, settled on a rival chain",
            Some(rival().headers[1].clone()),
            Err(NeedsSettlement),
            |it| *it = recent().receipt(rival().holds([8; 3])),
        ),
        open("no holds", Err(NeedsSettlement), |it| it.holds.clear()),
        open("63 snapshots before a certificate", Err(NeedsSettlement), |it| {
            let Chain { headers, .. } = Chain::new(header_v2(), 6 + MAX_OPEN_ROUNDS);
            let (last, before) = headers.split_last().unwrap();
            (it.snapshot, it.holds) = (HeaderProof::new(before, &certify(last.clone())), vec![]);
        }),
        open("a hold short", Err(Holds), |it| it.holds.truncate(2)),
        open("a hold repeated", Err(Holds), |it| it.holds[1] = it.holds[0]),
        open("holds on a rival header", Err(Holds), |it| it.holds = rival().holds([7; 3])),
        open("later holds with no links to them", Err(Holds), |it| {
            it.holds = recent().holds([8; 3])
        }),
        open("later holds on a rival chain", Err(Holds), |it| {
            let Receipt { later, holds, .. } = rival().held([9; 3]);
            (it.later, it.holds) = (later, holds);
        }),
        open("holds by number alone", Err(Holds), |it| {
            it.holds = head_keys().map(|key| hold_v1(7, &key)).into()
        }),
        open("another amount", Err(Transfer), |it| {
            it.transfer.as_mut().unwrap().outputs[0].amount += 1
        }),
        open("another transfer", Err(Proof), |it| {
            (it.id, it.transfer) = (TransferId([9; 32]), None)
        }),
        open("a leaf passed off as an id", Err(Proof), |it| {
            let leaf = merkle::parent(&it.salt.take().unwrap(), &Hash(it.id.0));
            (it.id, it.transfer) = (TransferId(leaf.0), None);
        }),
        open("another place", Err(Proof), |it| it.index = 3),
        open("a long proof", Err(Proof), |it| it.proof.push(Hash::default())),
        open("a changed link", Err(Links), |it| {
            *it = far();
            it.snapshot.links[5] = HeaderLink::Digest(Hash::default());
        }),
        open("a digest as the first link", Err(Links), |it| {
            *it = linked();
            it.snapshot.links[0] =
                HeaderLink::Digest(recent().headers[0].summary().unwrap().digest());
        }),
        open("another manifest", Err(BadCertificate::OtherHead.into()), |it| {
            public(it).summary.manifest = Hash::default()
        }),
        open("a signature short", Err(BadCertificate::MemberCount.into()), |it| {
            it.snapshot.certificate.signatures.truncate(2)
        }),
        open("a false certificate", Err(BadCertificate::Signature.into()), |it| {
            public(it).summary.time_ms += 1
        }),
    ]
}

fn public(receipt: &mut Receipt) -> &mut PublicHeader {
    let HeaderLink::Public(header) = &mut receipt.snapshot.certificate.header else { panic!() };
    header
}

#[test]
fn receipts_are_checked_also_after_a_trip_through_json() {
    for (Case { name, value, expected }, settled) in cases() {
        let read: Receipt = serde_json::from_str(&serde_json::to_string(&value).unwrap()).unwrap();
        assert_eq!(read, value, "{name}");
        assert_eq!(read.verify(&manifest(), settled.as_ref()), expected.map(|()| 7), "{name}");
    }
}

#[test]
fn a_member_that_has_lost_its_holds_links_to_the_settled_header() {
    let chain = recent();
    assert_eq!(chain.receipt(Vec::new()).verify(&manifest(), chain.headers.get(1)), Ok(7));
}

#[test]
fn receipts_of_release_0_4_get_the_same_verdicts() {
    let text = include_str!("../../../../vectors/receipts_v1.json");
    let vectors: serde_json::Value = serde_json::from_str(text).unwrap();
    for case in vectors["receipts"].as_array().unwrap() {
        let receipt: Receipt = serde_json::from_value(case["receipt"].clone()).unwrap();
        let settled = case["settled"].as_u64().map(|number| Header { number, ..header() });
        let verdict = receipt.verify(&manifest(), settled.as_ref());
        let error = verdict.err().map(|error| format!("{error:?}"));
        assert_eq!(
            (verdict.ok(), error.as_deref()),
            (case["snapshot"].as_u64(), case["error"].as_str())
        );
    }
}

#[test]
fn a_receipt_shows_its_payment_and_nothing_of_anyone_else() {
    let header = &recent().headers[0];
    let mut secrets = vec![header.inputs.to_string(), header.member_totals[0].to_string()];
    secrets.extend([header.withdrawals.unpaid, header.other_owners.root].map(|it| it.to_string()));
    secrets.extend([unpaid()[0].address.to_string(), "total\"".into()]);
    secrets.extend([0, 1, 3, 4].map(|stranger| applied()[stranger].to_string()));
    for receipt in [recent().held([7, 9, 8]), linked(), far()] {
        let text = serde_json::to_string(&receipt).unwrap();
        assert_eq!(secrets.iter().find(|secret| text.contains(*secret)), None);
        assert_eq!(receipt.transfer, Some(body()));
    }
}

#[test]
fn under_a_version_1_header_it_leaves_out_the_withdrawals() {
    let receipt = Chain::new(header(), 8 + MAX_OPEN_ROUNDS).held([9; 3]);
    assert!(!serde_json::to_string(&receipt).unwrap().contains(&unpaid()[0].address.to_string()));
    assert_eq!((receipt.snapshot.links.len(), receipt.later.len()), (0, 0));
}

#[test]
fn holds_that_do_not_cover_the_snapshot_are_left_out() {
    assert_eq!(recent().receipt(rival().holds([8; 3])).holds, []);
}
