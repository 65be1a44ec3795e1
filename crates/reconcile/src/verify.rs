//! Checks an archive with nothing but a manifest.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use headwater_format::{
    Account, Address, AppliedRound, AppliedTransfer, Debit, EntryId, HeadEntry, HeadId, Header,
    Manifest, Venue, all_valid, check_shape, check_spend_in_head,
};
use headwater_store::{Lens, MovementKind, Party};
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
    ensure!(
        archive.manifest().head_id() == manifest.head_id(),
        "the archive is of another head than that manifest"
    );
    // A store also has a manifest that was only announced when the head closed.
    ensure!(
        manifest.includes(archive.manifest().at(archive.last_certificate()?.header.edition())),
        "the archive has a later manifest: give the one that `headwater amend fetch` writes"
    );
    let (first, last) = archive.snapshots().context("the archive has no snapshots")?.into_inner();
    // The chain below ties every earlier snapshot to this one.
    archive.require_ends_with_keys_of(manifest)?;
    let (mut chain, mut transfers) = (Chain::new(manifest, first - 1), 0);
    let mut replay = (first == 1).then(Replay::default);
    while chain.after() < last {
        let rounds = archive.rounds_after(chain.after())?;
        ensure!(!rounds.is_empty(), "the archive changed while it was read");
        chain.extend(&rounds)?;
        for round in &rounds {
            let (number, all) = (round.header.number, round.transfers.iter());
            let claims: Vec<_> = all.flat_map(|it| it.transfer.claims(it.transfer.id())).collect();
            ensure!(all_valid(&claims), "a payer's signature is wrong in snapshot {number}");
            let ran = replay.as_mut().map_or(Ok(()), |replay| replay.run(manifest, round));
            ran.with_context(|| format!("snapshot {number} gives other results when run again"))?;
            transfers += u64::from(round.header.transfer_count);
        }
    }
    Ok(Verified { head: manifest.head_id(), first, last, transfers, replayed: replay.is_some() })
}

#[derive(Default)]
struct Replay {
    unspent: HashMap<EntryId, HeadEntry>,
    records: HashMap<Address, Account>,
}

impl Replay {
    fn run(&mut self, manifest: &Manifest, round: &AppliedRound) -> Result<()> {
        if let Some((next, beginning)) = manifest.deriving(round.header.number)
            && beginning.after.number + 1 == round.header.number
        {
            let stayers = next.funds_keys();
            self.unspent.retain(|_, it| stayers.contains(&it.entry.address.owner));
        }
        for movement in Lens::ALL.movements(round, Party::Everyone) {
            let MovementKind::Deposit { entry, .. } = movement.kind else { break };
            self.unspent.insert(entry, movement.entry().into());
        }
        round.transfers.iter().try_for_each(|applied| self.apply(applied, &round.header))
    }

    fn apply(&mut self, applied: &AppliedTransfer, header: &Header) -> Result<()> {
        let (transfer, mut debits) = (&applied.transfer, Vec::new());
        check_shape(transfer, Venue::Head)?;
        let record = |it: &Address| self.records.get(it).copied().unwrap_or(Account::initial(it));
        let spend = |input: &EntryId| {
            let entry = self.unspent.remove(input)?;
            Debit::note(&mut debits, 0, input, entry.clone());
            Some(entry)
        };
        check_spend_in_head(transfer, header.head, header.ledger_height, spend, record)?;
        let (id, body) = (transfer.id(), &transfer.body);
        for account in body.accounts() {
            let record = self.records.entry(account).or_insert(Account::initial(&account));
            *record = body.view().record_after(id, &account, *record);
        }
        ensure!(debits.iter().map(|it| &it.1).eq(&applied.debits), "others paid for transfer {id}");
        let kept = body.outputs.iter().enumerate().filter(|(_, it)| !it.to_main_ledger);
        self.unspent.extend(
            kept.map(|(index, output)| (EntryId::of_output(id, index), output.head_entry())),
        );
        Ok(())
    }
}
