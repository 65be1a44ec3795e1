//! From a ledger's folder to the ledger: the newest snapshot, and then the rest of the journal.

use anyhow::{Context, Result, ensure};
use headwater_format::{LedgerId, decode, encode};
use headwater_ledger::Ledger;

use crate::ServerOptions;
use crate::cache::{Cache, OtherJournal, Preface};
use crate::forgotten::Forgotten;
use crate::journal::Journal;
use crate::record::{Record, Replayed};
use crate::tables::look_up;

/// A long replay takes snapshots this many times less often. They bound its memory, and let it resume.
const REPLAY_STRETCH: u64 = 8;

pub(crate) fn restore(options: &ServerOptions, cache: &mut Cache) -> Result<(Replayed, Journal)> {
    let (path, config) = (options.journal(), options.config);
    if !path.try_exists()? {
        let id = options.id.unwrap_or_else(|| LedgerId(rand::random()));
        Ledger::new(id, config)?.faucet(&options.genesis).context("bad genesis entries")?;
        let created = Record::Created { id, config, genesis: options.genesis.clone() };
        Journal::create(&path, &encode(&created))?;
    }
    let mut journal = Journal::lock(&path)?;
    let mut replayed = cache.load(&mut journal)?;
    let ahead = look_up(|| replayed.as_ref()?.ledger.archived_ahead())?;
    let has_caught_up = |ledger: &Ledger| ahead.is_none_or(|block| ledger.has_final(block));
    let mut forgotten = Forgotten::default();
    journal.replay(cache.position, |record, synced| {
        let Some(replayed) = &mut replayed else {
            return Replayed::new(decode(record)?).map(|first| replayed = Some(first));
        };
        forgotten.apply(replayed, decode(record)?)?;
        let stretch = options.snapshot_bytes.saturating_mul(REPLAY_STRETCH);
        // A snapshot would write over the rows that show the journal to be another.
        let due = synced.filter(|at| cache.is_due(*at, stretch) && has_caught_up(&replayed.ledger));
        due.filter(|_| !forgotten.is_in_doubt())
            .map_or(Ok(()), |position| take_snapshot(replayed, position, cache))
    })?;
    let mut replayed = replayed.context("it has no records")?;
    ensure!(look_up(|| has_caught_up(&replayed.ledger))?, OtherJournal);
    replayed.note_leases();
    let id = replayed.ledger.id();
    ensure!(options.id.is_none_or(|wanted| wanted == id), "it holds another ledger, {id}");
    if cache.is_due(journal.len(), options.snapshot_bytes) {
        take_snapshot(&mut replayed, journal.len(), cache)?;
    }
    Ok((replayed, journal))
}

fn take_snapshot(replayed: &mut Replayed, position: u64, cache: &mut Cache) -> Result<()> {
    let &mut Replayed { ref mut ledger, launched_with, leases_ms } = replayed;
    let (retirement, rows) = ledger.plan_retirement();
    ledger.retire(retirement, cache.store(rows)?);
    tracing::info!(height = ledger.tip().height, "replayed the journal this far");
    cache.write_snapshot(&Preface { position, launched_with, leases_ms }, &ledger.snapshot())
}
