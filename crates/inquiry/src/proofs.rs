//! What it takes to believe that a transfer is saved, a withdrawal paid, or the head settled.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use foldhash::HashSet;
use headwater_format::{Hash, Header, HeldRounds, Manifest, TransferId};
use headwater_mutants::mutant;

use crate::{Proofs, Round, Settlement, lie};

/// Rounds this close together are read in one request, with those between them.
pub(crate) const NEAR_ROUNDS: u64 = 4;

/// What a member has sent with its answers, once that is checked.
#[derive(Default)]
pub struct Shown {
    transfers: HashSet<(u64, TransferId)>,
    /// This snapshot is saved.
    pub saved: u64,
}

impl Shown {
    /// A proof that fails shows nothing. That need be no lie, so leave it to [`confirm`].
    pub fn by(proof: &HeldRounds, manifest: &Manifest) -> Self {
        let shown = |saved| Self { transfers: proof.transfers().collect(), saved };
        proof.verify(manifest).map(shown).unwrap_or_default()
    }

    pub fn has(&self, snapshot: u64, id: TransferId) -> bool {
        self.transfers.contains(&(snapshot, id))
    }
}

/// Fails unless each transfer is saved, in the snapshot beside it.
pub async fn confirm(member: &impl Proofs, mut claims: BTreeSet<(u64, TransferId)>) -> Result<()> {
    let Some(&(newest, id)) = claims.last() else { return Ok(()) };
    let snapshots = claims.iter().map(|(snapshot, _)| *snapshot).collect();
    let strike_off = |round: &Round| {
        round.ids.iter().for_each(|id| _ = claims.remove(&(round.applied.header.number, *id)))
    };
    let (reading, proving) =
        (visit(member, snapshots, strike_off), member.require_saved(newest, id));
    let (read, saved) = futures_util::future::join(reading, proving).await;
    read?;
    if let Some((snapshot, id)) = claims.first().filter(|_| !mutant("wallet-believes-saved")) {
        Err(lie(format!("transfer {id} is not in snapshot {snapshot}")))?;
    }
    if mutant("wallet-takes-certified-for-saved") { Ok(()) } else { saved }
}

/// Visits the rounds of these snapshots, and maybe some between them.
pub async fn visit(
    member: &impl Proofs,
    snapshots: BTreeSet<u64>,
    mut visit: impl FnMut(&Round),
) -> Result<()> {
    for stretch in stretches(snapshots.into_iter().collect()) {
        let (mut next, last) = stretch.into_inner();
        while next <= last {
            let rounds = member.rounds(next..=last).await?;
            rounds.iter().for_each(|round| visit(round));
            next += rounds.len() as u64;
        }
    }
    Ok(())
}

/// Call it when the member says that the head has settled. With no ledger, only an end that all agreed
/// to can be shown.
pub async fn settlement(
    on_ledger: Option<impl Future<Output = Result<Option<Settlement>>>>,
    newest_certified: impl Future<Output = Result<Header>>,
) -> Result<Option<Settlement>> {
    if let Some(shown) = on_ledger {
        return shown.await;
    }
    let header = newest_certified.await?;
    let is_last = header.last || mutant("wallet-believes-a-settlement");
    Ok(is_last.then_some(Settlement { header, time_ms: None }))
}

/// A time that no header before the snapshot `first` has passed.
pub async fn time_before(member: &impl Proofs, first: u64) -> Result<u64> {
    let newest = member.newest_header().await?;
    if newest.number + 1 == first || mutant("wallet-dates-a-gap-by-any-header") {
        return Ok(newest.highest_time_ms());
    }
    let rounds = member.rounds(first..=first).await?;
    Ok(rounds.first().context("it has no such snapshot")?.applied.header.highest_time_ms())
}

/// See [`headwater_book::Question::Payouts`].
pub(crate) async fn payouts(
    member: &impl Proofs,
    snapshot: u64,
    accounts: Hash,
) -> Result<(u64, u64)> {
    let (header, paid) = member.header_with_paid(snapshot).await?;
    let root = header.summary().and_then(|it| it.accounts).unwrap_or_default();
    if (header.number, root) != (snapshot, accounts) {
        Err(lie(format!("its snapshot {snapshot} is of another chain than the book")))?;
    }
    Ok((header.withdrawals.count, header.withdrawals.first_unpaid + paid))
}

pub(crate) fn stretches(snapshots: Vec<u64>) -> Vec<RangeInclusive<u64>> {
    let runs = snapshots.chunk_by(|before, next| next - before <= NEAR_ROUNDS);
    runs.map(|run| run[0]..=run[run.len() - 1]).collect()
}
