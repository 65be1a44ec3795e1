//! Checks a statement in JSON, with nothing but a manifest.

use anyhow::{Context, Result, bail, ensure};
use headwater_format::{Address, HeadId, Manifest, PublicKey, Unit, reference_text};
use headwater_store::Party;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, hex::Hex, serde_as};

use crate::edge::{Edge, Signed};

#[derive(Deserialize)]
pub struct Written {
    head: HeadId,
    owner: Option<PublicKey>,
    account: Option<Address>,
    address: Option<Address>,
    /// None for the coin.
    unit: Option<Unit>,
    opening: Edge,
    movements: Vec<Line>,
    closing: Edge,
    paid_out: Option<Line>,
}

#[serde_as]
#[derive(Deserialize)]
struct Line {
    kind: String,
    snapshot: u64,
    #[serde_as(as = "Option<DisplayFromStr>")]
    time: Option<Timestamp>,
    address: Address,
    #[serde_as(as = "DisplayFromStr")]
    amount: i128,
    #[serde_as(as = "DisplayFromStr")]
    balance: i128,
    #[serde_as(as = "DisplayFromStr")]
    #[serde(default)]
    others_amount: i128,
    #[serde_as(as = "DisplayFromStr")]
    #[serde(default)]
    others_balance: i128,
    reference: Option<String>,
    #[serde_as(as = "Hex")]
    reference_hex: Vec<u8>,
}

/// What a valid statement says, and no signature in it shows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Unproven {
    /// The members sign no account's balance.
    Balances,
    /// Each has a receipt of its own.
    Lines,
    /// A head can settle below a snapshot that is signed and not yet saved.
    Saved,
    /// Only the main ledger shows it.
    Payout,
}

impl Written {
    /// What is left open by a statement of which [`Self::verify`] has found so much `signed`.
    pub fn unproven(&self, signed: Signed) -> impl Iterator<Item = Unproven> {
        let balances = (signed < Signed::Balance).then_some(Unproven::Balances);
        let payout = self.paid_out.is_some().then_some(Unproven::Payout);
        [balances, Some(Unproven::Lines), Some(Unproven::Saved), payout].into_iter().flatten()
    }

    /// Returns how much is signed of the end that has less.
    pub fn verify(&self, manifest: &Manifest) -> Result<Signed> {
        let Self { head, owner, opening, movements, closing, .. } = self;
        ensure!(*head == manifest.head_id(), "it is of another head than that manifest");
        let party = match (self.owner, self.account, self.address) {
            (Some(owner), None, None) => Party::Owner(owner),
            (None, Some(account), None) => Party::Account(account),
            (None, None, Some(address)) => Party::Address(address),
            (None, None, None) => bail!("it names neither an owner nor an address"),
            _ => bail!("it names both an owner and an address, or two addresses"),
        };
        let unit = self.unit.clone().unwrap_or_default();
        ensure!(
            manifest.units().contains(&unit),
            "its asset is not as that manifest has it: if the head has been amended, get the new one \
             with `headwater amend fetch`"
        );
        let snapshots = movements.iter().map(|it| it.snapshot);
        ensure!(
            self.lines_of_rounds().all(|it| it.snapshot > opening.snapshot)
                && (closing.snapshot > 0 || movements.is_empty())
                && [opening.snapshot]
                    .into_iter()
                    .chain(snapshots)
                    .chain([closing.snapshot])
                    .is_sorted(),
            "its snapshots are out of order"
        );
        let sums = movements.iter().try_fold(opening.balances(), |sums, it| it.added_to(sums));
        ensure!(sums == Some(closing.balances()), "its movements do not add up");
        let signed = opening.verify(manifest, *owner, unit.asset)?;
        let signed = signed.min(closing.verify(manifest, *owner, unit.asset)?);
        for (line, number) in movements.iter().zip(1..) {
            line.check(party).with_context(|| format!("its line {number} cannot be true"))?;
        }
        self.check_times()?;
        let is_payout = |it: &Line| {
            matches!(&*it.kind, "paid_out" | "claimable")
                && it.snapshot == closing.snapshot
                && party.includes(&it.address)
                && (it.time.is_none() || it.time >= closing.time())
                && it.added_to(closing.balances()) == Some((0, 0))
        };
        ensure!(self.paid_out.iter().all(is_payout), "its payout does not fit its closing balance");
        Ok(signed)
    }

    /// Leaves out those that the settlement may have made, which have the settlement's time.
    fn lines_of_rounds(&self) -> impl Iterator<Item = &Line> {
        self.movements.iter().filter(|it| {
            it.snapshot != self.closing.snapshot || !matches!(it.kind(), "returned" | "offer_ended")
        })
    }

    fn check_times(&self) -> Result<()> {
        ensure!(
            self.closing.time().is_none() || self.lines_of_rounds().all(|it| it.time.is_some()),
            "a line has no time"
        );
        let [first, last] = [&self.opening, &self.closing].map(|it| (it.snapshot, it.time()));
        let lines = self.lines_of_rounds().map(|it| (it.snapshot, it.time));
        let stamps = [first, self.opening.first_stamp()]
            .into_iter()
            .chain(lines)
            .chain([last])
            .filter(|it| it.1.is_some());
        let may_fall = self.opening.time_may_fall();
        ensure!(
            stamps.is_sorted_by(|(snapshot, time), (next, next_time)| match snapshot == next {
                true => time == next_time,
                false => time <= next_time || may_fall,
            }),
            "a line's time does not fit its snapshot"
        );
        Ok(())
    }
}

impl Line {
    fn kind(&self) -> &str {
        self.kind.strip_prefix("others_").unwrap_or(&self.kind)
    }

    /// The own and others' balances after it, if they are the ones that it shows.
    fn added_to(&self, (own, others): (i128, i128)) -> Option<(i128, i128)> {
        let sums = (own.checked_add(self.amount)?, others.checked_add(self.others_amount)?);
        (sums == (self.balance, self.others_balance)).then_some(sums)
    }

    fn check(&self, party: Party) -> Result<()> {
        ensure!(party.includes(&self.address), "its address is not the statement's");
        let (amount, other) = match self.kind == self.kind() {
            true => (self.amount, self.others_amount),
            false => (self.others_amount, self.amount),
        };
        let fits = match self.kind() {
            "deposit" | "received" | "moved" | "returned" => amount > 0,
            "paid" | "withdrawal" | "offer_ended" => amount < 0,
            "offered" | "pooled" => true,
            _ => false,
        };
        ensure!(fits && other == 0, "its kind does not fit its amount");
        ensure!(
            self.reference
                .as_ref()
                .map_or(reference_text(&self.reference_hex).is_none(), |it| it.as_bytes()
                    == self.reference_hex),
            "its `reference` is not its `reference_hex`"
        );
        Ok(())
    }
}
