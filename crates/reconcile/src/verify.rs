//! Checks an archive with nothing but a manifest.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use headwater_format::{
    AppliedRound, AppliedTransfer, Entry, EntryId, HeadId, Manifest, Venue, all_valid, check_shape,
    check_spend,
};
use headwater_store::{MovementKind, Party, movements};
use serde::Serialize;

use crate::{Archive, chain::Chain};

#[derive(Serialize)]
pub struct Verified {
    pub head: HeadId,
    pub first: u64,
    pub last: u64,
    pub transfers: u64,
    /// Every transfer was run again on the entries before it. That needs snapshot 1.
    pub replayed: bool,
}

pub fn verify(archive: &Archive, manifest: &Manifest) -> Result<Verified> {
    ensure!(archive.manifest() == manifest, "the archive is of another head than that manifest");
    let (first, last) = archive.snapshots().context("the archive has no snapshots")?.into_inner();
    let (mut chain, mut transfers) = (Chain::new(manifest, first - 1), 0);
    let mut unspent = (first == 1).then(Unspent::default);
    while chain.after() < last {
        let rounds = archive.rounds_after(chain.after())?;
        ensure!(!rounds.is_empty(), "the archive changed while it was read");
        chain.extend(&rounds)?;
        for round in &rounds {
            let (number, all) = (round.header.number, round.transfers.iter());
            let claims: Vec<_> = all.flat_map(|it| it.transfer.claims(it.transfer.id())).collect();
            ensure!(all_valid(&claims), "a payer's signature is wrong in snapshot {number}");
            let ran = unspent.as_mut().map_or(Ok(()), |unspent| unspent.run(round));
            ran.with_context(|| format!("snapshot {number} gives other results when run again"))?;
            transfers += u64::from(round.header.transfer_count);
        }
    }
    Ok(Verified { head: manifest.head_id(), first, last, transfers, replayed: unspent.is_some() })
}

#[derive(Default)]
struct Unspent(HashMap<EntryId, Entry>);

impl Unspent {
    fn run(&mut self, round: &AppliedRound) -> Result<()> {
        for movement in movements(round, Party::Everyone) {
            let MovementKind::Deposit { entry, .. } = movement.kind else { break };
            self.0.insert(entry, Entry::new(movement.amount, movement.address));
        }
        round
            .transfers
            .iter()
            .try_for_each(|applied| self.apply(applied, round.header.ledger_height))
    }

    fn apply(&mut self, applied: &AppliedTransfer, height: u64) -> Result<()> {
        let (transfer, mut debits) = (&applied.transfer, Vec::<Entry>::new());
        check_shape(transfer, Venue::Head)?;
        check_spend(transfer, height, |input| {
            let entry = self.0.remove(input)?;
            match debits.iter_mut().find(|debit| debit.address == entry.address) {
                Some(debit) => debit.amount = debit.amount.saturating_add(entry.amount),
                None => debits.push(entry),
            }
            Some(entry)
        })?;
        let id = transfer.id();
        ensure!(debits == applied.debits, "others paid for transfer {id}");
        let kept = transfer.body.outputs.iter().enumerate().filter(|(_, it)| !it.to_main_ledger);
        self.0.extend(kept.map(|(index, output)| (EntryId::of_output(id, index), output.entry())));
        Ok(())
    }
}
