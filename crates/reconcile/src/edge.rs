//! A statement's opening or closing balance, and its proof.

use anyhow::{Result, ensure};
use headwater_format::{Asset, HeadId, Header, HeaderProof, Manifest, PublicKey, TotalProof, Unit};
use headwater_store::Party;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::holder::Holding;
use crate::render::time_of;
use crate::source::Backing;

#[serde_as]
#[derive(Serialize, Deserialize)]
pub struct Edge {
    pub snapshot: u64,
    time: Option<String>,
    #[serde_as(as = "DisplayFromStr")]
    pub balance: i128,
    /// What others can spend under an owner's key. Statements of 0.7.0 and earlier have none.
    #[serde_as(as = "DisplayFromStr")]
    #[serde(default)]
    pub others_balance: i128,
    pub proof: Option<EdgeProof>,
}

#[derive(Serialize, Deserialize)]
pub struct EdgeProof {
    #[serde(flatten)]
    header: HeaderProof,
    /// For a member's funds key, under a version 2 header.
    #[serde(skip_serializing_if = "Option::is_none")]
    total: Option<TotalProof>,
}

/// The member whose funds key this party is. Headers state its balance.
pub fn member_of(party: Party, manifest: &Manifest) -> Option<usize> {
    manifest.members.iter().position(|card| Party::Owner(card.keys.funds) == party)
}

impl Edge {
    pub fn new(
        header: &Header,
        backing: Option<&Backing>,
        member: Option<usize>,
        asset: Asset,
        Holding { own, others }: Holding,
    ) -> Self {
        // A version 1 header shows every firm's total, and says nothing about an account.
        let backing = backing.filter(|_| member.is_some() || !header.is_v1());
        let proof = backing.map(|Backing { links, certificate, descent }| EdgeProof {
            header: HeaderProof {
                descent: descent.clone(),
                ..HeaderProof::new(links, certificate)
            },
            total: member.and_then(|member| header.total_proof(member, asset)),
        });
        let time = time_of(header).map(|time| format!("{time:.3}"));
        Self { snapshot: header.number, time, balance: own, others_balance: others, proof }
    }

    fn verify(
        &self,
        manifest: &Manifest,
        owner: Option<PublicKey>,
        asset: Asset,
    ) -> Result<Signed> {
        let own = self.proof.as_ref().and_then(|it| it.header.header().manifest_among(manifest));
        let member = owner.and_then(|it| own.unwrap_or(manifest).member_funded_by(&it));
        let parts = u64::try_from(self.balance).ok().zip(u64::try_from(self.others_balance).ok());
        let balance = parts.and_then(|(own, others)| own.checked_add(others));
        let Some(EdgeProof { header, total }) = &self.proof else {
            ensure!(self.snapshot > 0 || balance == Some(0), "a head starts empty");
            ensure!(self.snapshot > 0 || self.time.is_none(), "a head's start has no time");
            ensure!(self.snapshot == 0 || member.is_none(), "it lacks a proof");
            return Ok(if self.snapshot == 0 { Signed::Balance } else { Signed::Nothing });
        };
        ensure!(header.verify(manifest)? == self.snapshot, "its proof is for another snapshot");
        let time = self.time.as_ref().and_then(|time| time.parse::<Timestamp>().ok());
        let time_ms = time.and_then(|time| time.as_millisecond().try_into().ok());
        ensure!(
            self.time.is_none() || time_ms == header.header().time_ms(),
            "its time is not the one that was signed"
        );
        let Some(member) = member else { return Ok(Signed::Snapshot) };
        let is_proven = |it| header.proves_total(manifest, member, (asset, it), total.as_ref());
        ensure!(balance.is_some_and(is_proven), "its balance is not the one that was signed");
        Ok(Signed::Balance)
    }
}

/// How much of an opening or closing balance every member signed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Signed {
    Nothing,
    Snapshot,
    Balance,
}

/// A statement as it was written in JSON.
#[derive(Deserialize)]
pub struct Written {
    head: HeadId,
    owner: Option<PublicKey>,
    #[serde(alias = "account")]
    address: Option<String>,
    /// None for the coin.
    unit: Option<Unit>,
    opening: Edge,
    movements: Vec<Movement>,
    closing: Edge,
}

#[serde_as]
#[derive(Deserialize)]
struct Movement {
    kind: String,
    snapshot: u64,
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
}

impl Written {
    /// Returns how much is signed of the end that has less.
    pub fn verify(&self, manifest: &Manifest) -> Result<Signed> {
        let Self { head, owner, address, unit, opening, movements, closing } = self;
        ensure!(*head == manifest.head_id(), "it is of another head than that manifest");
        ensure!(owner.is_none() || address.is_none(), "it names both an owner and an address");
        let unit = unit.clone().unwrap_or_default();
        let is_of_settlement = |it: &Movement| {
            let kind = it.kind.trim_start_matches("others_");
            it.snapshot == closing.snapshot && matches!(kind, "returned" | "offer_ended")
        };
        ensure!(
            manifest.units().contains(&unit),
            "its asset is not as that manifest has it: if the head has been amended, get the new one \
             with `headwater amend fetch`"
        );
        let snapshots = || movements.iter().map(|it| it.snapshot);
        ensure!(
            movements.iter().all(|it| it.snapshot > opening.snapshot || is_of_settlement(it))
                && [opening.snapshot]
                    .into_iter()
                    .chain(snapshots())
                    .chain([closing.snapshot])
                    .is_sorted(),
            "its snapshots are out of order"
        );
        let add = |(own, others): (i128, i128), it: &Movement| {
            let sums = (own.checked_add(it.amount)?, others.checked_add(it.others_amount)?);
            (sums == (it.balance, it.others_balance)).then_some(sums)
        };
        let sums = movements.iter().try_fold((opening.balance, opening.others_balance), add);
        ensure!(
            sums == Some((closing.balance, closing.others_balance)),
            "its movements do not add up"
        );
        Ok(opening
            .verify(manifest, *owner, unit.asset)?
            .min(closing.verify(manifest, *owner, unit.asset)?))
    }
}
