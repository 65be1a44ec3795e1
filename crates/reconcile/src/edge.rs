//! A statement's opening or closing balance, and its proof.

use anyhow::{Result, ensure};
use headwater_format::{Asset, Header, HeaderProof, Manifest, PublicKey, TotalProof};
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
    /// For a head's start, which has no time to bound those of the lines.
    #[serde(skip_serializing_if = "Option::is_none")]
    first_snapshot: Option<HeaderProof>,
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
        let proof = backing.map(|backing| EdgeProof {
            header: proof_by(backing),
            total: member.and_then(|member| header.total_proof(member, asset)),
        });
        let time = time_of(header).map(|time| format!("{time:.3}"));
        Self {
            snapshot: header.number,
            time,
            balance: own,
            others_balance: others,
            proof,
            first_snapshot: None,
        }
    }

    pub(crate) fn before(self, first_snapshot: Option<&Backing>) -> Self {
        Self { first_snapshot: first_snapshot.map(proof_by), ..self }
    }

    /// The snapshot after a head's start, and its time, if this has them.
    pub(crate) fn first_stamp(&self) -> (u64, Option<Timestamp>) {
        let time_ms = self.first_snapshot.as_ref().and_then(|it| it.header().time_ms());
        (1, time_ms.and_then(|it| Timestamp::from_millisecond(it.try_into().ok()?).ok()))
    }

    pub(crate) fn balances(&self) -> (i128, i128) {
        (self.balance, self.others_balance)
    }

    pub(crate) fn time(&self) -> Option<Timestamp> {
        self.time.as_ref()?.parse().ok()
    }

    /// Whether a later snapshot can have an earlier time. That ended with version 3.
    pub(crate) fn time_may_fall(&self) -> bool {
        let proof = self.proof.as_ref().map(|it| &it.header).or(self.first_snapshot.as_ref());
        proof.and_then(|it| it.header().version_number()) < Some(3)
    }

    pub(crate) fn verify(
        &self,
        manifest: &Manifest,
        owner: Option<PublicKey>,
        asset: Asset,
    ) -> Result<Signed> {
        if let Some(first) = &self.first_snapshot {
            ensure!(first.verify(manifest)? == 1, "its proof is for another snapshot");
        }
        let own = self.proof.as_ref().and_then(|it| it.header.header().manifest_among(manifest));
        let member = owner.and_then(|it| own.unwrap_or(manifest).member_funded_by(&it));
        let parts = u64::try_from(self.balance).ok().zip(u64::try_from(self.others_balance).ok());
        let balance = parts.and_then(|(own, others)| own.checked_add(others));
        let Some(EdgeProof { header, total }) = &self.proof else {
            ensure!(
                self.snapshot == 0,
                "its snapshot {} has no proof. If that is from before release 0.5.0, start the \
                 period at 0 and end it later, or make the statement from a verified archive",
                self.snapshot
            );
            ensure!(balance == Some(0), "a head starts empty");
            ensure!(self.time.is_none(), "a head's start has no time");
            return Ok(Signed::Balance);
        };
        ensure!(header.verify(manifest)? == self.snapshot, "its proof is for another snapshot");
        let time_ms = self.time().and_then(|time| time.as_millisecond().try_into().ok());
        ensure!(time_ms == header.header().time_ms(), "its time is not the one that was signed");
        let Some(member) = member else { return Ok(Signed::Snapshot) };
        let is_proven = |it| header.proves_total(manifest, member, (asset, it), total.as_ref());
        ensure!(balance.is_some_and(is_proven), "its balance is not the one that was signed");
        Ok(Signed::Balance)
    }
}

fn proof_by(Backing { links, certificate, descent }: &Backing) -> HeaderProof {
    HeaderProof { descent: descent.clone(), ..HeaderProof::new(links, certificate) }
}

/// How much of an opening or closing balance every member signed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Signed {
    Snapshot,
    Balance,
}
