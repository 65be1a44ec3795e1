//! The ledger behind a lock, with a journal of every call that changed it.
//!
//! The core is deterministic, so replaying those calls restores the chain and the queue alike.
//! The lock is held until a change is durable: no subscriber sees a block that a crash could erase.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{
    Address, BY_HAND_BLOCK_MS, Entry, EntryId, Hash, HeadView, Phase, PublicKey, RUN_BEGINS_AT,
    Transfer, Unit, ViewQuery, decode, encode,
};
use headwater_ledger::{
    Config, ControlError, Flood, Held, Ledger, OfferError, Offered, Pledge, Pledged, Rollback,
    Rules, Tag, Verified,
};
use headwater_lookout::Now;
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};
use tokio::sync::watch;

use crate::cache::{Cache, Preface};
use crate::clock::Clock;
use crate::journal::Journal;
use crate::leases::{Leases, lease_ms};
use crate::record::{Record, Replayed};
use crate::start::restore;
use crate::tables::look_up;
use crate::wire::MAX_WAIT_MS;
use crate::{ConfigChange, Info, RolledBack, ServerOptions, now};

/// A view tells no time that is further past the journal's, which is all that a restart can rely on.
/// Members' words outlast so small a fall.
const UNRECORDED_MS: u64 = 5_000;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error(transparent)]
    Refused(#[from] ControlError),
    #[error("the ledger's binary format cannot hold that")]
    Unrecordable,
    #[error("{0}; offer it again shortly")]
    Busy(String),
    #[error("the ledger has stopped, as it cannot use its disk: {0}")]
    Disk(String),
    /// The ledger goes on, and the caller may try again.
    #[error("the ledger could not read its disk just now: {0}")]
    Unread(std::io::Error),
}

/// What a replay will read. JSON can say more than a record does, and that must have no effect.
fn as_recorded<T: BorshSerialize + BorshDeserialize>(value: &T) -> Result<T, Failure> {
    let bytes = borsh::to_vec(value).ok();
    bytes.and_then(|bytes| decode(&bytes).ok()).ok_or(Failure::Unrecordable)
}

struct Durable {
    ledger: Ledger,
    journal: Journal,
    clock: Clock,
    /// None for a tip from before this start.
    tip_made: Option<Now>,
}

impl Durable {
    fn is_time_unrecorded(&self) -> bool {
        self.clock.time_ms(now()) > self.ledger.time_ms() + UNRECORDED_MS
    }
}

pub(crate) struct Service {
    /// First, so that it is closed before the journal's lock is given up.
    cache: Mutex<Cache>,
    durable: RwLock<Durable>,
    tip: watch::Sender<Hash>,
    /// Set once memory may be ahead of the disk, or the cache is damaged. Nothing is served from then on.
    disk_error: watch::Sender<Option<String>>,
    slowest_block_ms: AtomicU64,
    /// 0 for nowhere, as no record begins there.
    journal_damaged_at: AtomicU64,
    leases: Leases,
    launched_with: Config,
    snapshot_bytes: u64,
}

impl Service {
    pub fn open(options: &ServerOptions) -> anyhow::Result<Self> {
        let (config, disk_error) = (options.config, watch::Sender::new(None));
        let mut cache = Cache::new(options, disk_error.clone());
        let (Replayed { ledger, launched_with, leases_ms }, journal) =
            restore(options, &mut cache)?;
        let clock = Clock::new(ledger.time_ms(), now());
        let service = Self {
            tip: watch::Sender::new(ledger.tip().hash),
            durable: RwLock::new(Durable { ledger, journal, clock, tip_made: None }),
            disk_error,
            cache: Mutex::new(cache),
            launched_with: config,
            snapshot_bytes: options.snapshot_bytes,
            slowest_block_ms: AtomicU64::new(0),
            journal_damaged_at: AtomicU64::new(0),
            leases: Leases::new(leases_ms),
        };
        if service.read(Ledger::rules)? < Rules::V7 {
            service.commit(|ledger| Ok((ledger.upgrade(Rules::V7), vec![Record::UpgradedToV7])))?;
        }
        // What was changed while running stays, but for the settings that this start changes.
        if config != launched_with {
            service.commit(|ledger| {
                let merged =
                    ConfigChange::between(launched_with, config).applied_to(ledger.config());
                ledger.configure(merged)?;
                Ok(((), vec![Record::Relaunched(config), Record::Configured(merged)]))
            })?;
        }
        Ok(service)
    }

    pub fn read<T>(&self, query: impl FnOnce(&Ledger) -> T) -> Result<T, Failure> {
        self.read_unlocked(|| query(&self.durable.read().ledger))
    }

    /// Takes no lock of its own.
    fn read_unlocked<T>(&self, query: impl FnOnce() -> T) -> Result<T, Failure> {
        let answer = look_up(query).map_err(Failure::Unread)?;
        self.check_disk().map(|()| answer)
    }

    /// On the chain, or on their way there.
    pub fn tagged_deposits(
        &self,
        tag: (Address, PublicKey),
    ) -> Result<Vec<Arc<Transfer>>, Failure> {
        let (old, recent) = self.read(|it| (it.old_blocks(), it.recent_tagged_deposits(tag)))?;
        self.read_unlocked(|| [old.tagged_deposits(tag), recent].concat())
    }

    /// Lets go of what is final, and spares the next start the journal so far, if enough has been
    /// added to it. The ledger is not locked while the cache is written.
    pub fn snapshot_if_due(&self) -> anyhow::Result<()> {
        let mut cache = self.cache.lock();
        cache.check_workers();
        if !cache.is_due(self.durable.read().journal.len(), self.snapshot_bytes) {
            return Ok(());
        }
        let (retirement, rows) = self.read(Ledger::plan_retirement)?;
        let archive = cache.store(rows)?;
        self.record_time()?;
        let mut durable = self.durable.write();
        self.check_disk()?;
        durable.ledger.retire(retirement, archive);
        self.or_stop(durable.journal.sync())?;
        let durable = RwLockWriteGuard::downgrade(durable);
        let Durable { ledger, journal, clock, .. } = &*durable;
        let unrecorded_ms = clock.time_ms(now()).saturating_sub(ledger.time_ms());
        let leases_ms = unrecorded_ms + self.leases.longest().as_millis() as u64;
        let preface =
            Preface { position: journal.len(), launched_with: self.launched_with, leases_ms };
        let snapshot = ledger.snapshot();
        drop(durable);
        cache.write_snapshot(&preface, &snapshot)
    }

    /// With its tip's age and the ledger's time, in ms.
    pub fn view(&self, query: &ViewQuery) -> Result<(HeadView, Option<u64>, u64), Failure> {
        if self.durable.read().is_time_unrecorded() {
            self.record_time()?;
        }
        let durable = self.durable.read();
        let view = look_up(|| durable.ledger.view(query)).map_err(Failure::Unread)?;
        let now = now();
        self.check_disk()?;
        if durable.tip_made.is_some() && view.phase() == Some(&Phase::Open) {
            self.leases.give(query.head, view.block_ms);
        }
        // No block is due by hand, so a tip is as current as the answer that shows it.
        let is_by_hand = view.block_ms == BY_HAND_BLOCK_MS;
        let age_ms = durable.tip_made.map(|made| if is_by_hand { 0 } else { now.ms_since(made) });
        Ok((view, age_ms, durable.clock.time_ms(now)))
    }

    pub fn info(&self) -> Result<Info, Failure> {
        self.read(|ledger| Info {
            ledger: ledger.id(),
            height: ledger.tip().height,
            hash: ledger.tip().hash,
            final_height: ledger.last_final().height,
            config: ledger.config(),
            flood: ledger.flood(),
            queued: ledger.queued(),
            slowest_block_ms: self.slowest_block_ms.load(Relaxed),
            journal_damaged_at: Some(self.journal_damaged_at.load(Relaxed)).filter(|at| *at > 0),
        })
    }

    pub fn note_journal_damage(&self, at: Option<u64>) {
        self.journal_damaged_at.store(at.unwrap_or(0), Relaxed);
    }

    /// Returns once the tip is another, or a little after the next block was due.
    pub async fn wait_past(&self, tip: Option<Hash>, wait_ms: u64) -> Result<(), Failure> {
        let Some(tip) = tip else { return Ok(()) };
        let longest_ms =
            self.read(|ledger| crate::wire::longest_poll_ms(ledger.config().block_ms))?;
        let wait = Duration::from_millis(wait_ms.min(MAX_WAIT_MS).min(longest_ms));
        let mut tips = self.tip.subscribe();
        let _ = tokio::time::timeout(wait, tips.wait_for(|now| *now != tip)).await;
        Ok(())
    }

    pub async fn disk_failure(&self) -> Failure {
        let mut errors = self.disk_error.subscribe();
        let error = errors.wait_for(Option::is_some).await.ok().and_then(|error| error.clone());
        Failure::Disk(error.unwrap_or_default())
    }

    /// Not synced: the next block's sync covers it, and until then it is only queued.
    pub fn admit(
        &self,
        verified: Verified,
        former_tags: &[Tag],
    ) -> Result<Result<Offered, OfferError>, Failure> {
        if let Err(refusal) = self.read(|ledger| ledger.check_named_ledger(&verified))? {
            return Ok(Err(refusal));
        }
        let record = encode(&Record::Offered(verified.transfer().clone()));
        let (mut durable, tags, twins) = loop {
            let (tags, old) =
                self.read(|ledger| (ledger.tags_of(&verified, former_tags), ledger.old_blocks()))?;
            let twins = self.read_unlocked(|| old.possible_twins(&tags))?;
            let durable = self.durable.write();
            if durable.ledger.has_all_after(&old)
                && durable.ledger.tags_of(&verified, former_tags) == tags
            {
                break (durable, tags, twins);
            }
        };
        let Durable { ledger, journal, .. } = &mut *durable;
        let turned_away_fee = ledger.turned_away_fee();
        let is_unused = self.read_unlocked(|| ledger.check_tag(&verified, &tags, &twins))?;
        let outcome = is_unused.and_then(|()| ledger.admit(verified));
        self.check_disk()?;
        if outcome == Ok(Offered::Queued) || ledger.turned_away_fee() != turned_away_fee {
            self.or_stop(journal.append(&record))?;
        }
        Ok(outcome)
    }

    /// On the operator's order, which often serves to pass a window. So it waits for leases that are
    /// as short as those of blocks by hand.
    pub fn mine(&self, mut blocks: u64) -> Result<(), Failure> {
        let longest_wait = Duration::from_millis(lease_ms(BY_HAND_BLOCK_MS));
        while blocks > 0 {
            let wait = self.commit(|ledger| {
                let mut records = Vec::new();
                while blocks > 0 {
                    let stops = |&(_, left): &(_, u64)| Held::stops_at(left, ledger.rules());
                    let waits =
                        ledger.running_windows().filter(stops).map(|it| self.leases.wait(it));
                    match waits.filter(|wait| *wait <= longest_wait).max() {
                        Some(wait) if !wait.is_zero() => return Ok((wait, records)),
                        _ => records.extend(self.mine_one(ledger)),
                    }
                    blocks -= 1;
                }
                Ok((Duration::ZERO, records))
            })?;
            std::thread::sleep(wait);
        }
        Ok(())
    }

    pub fn mine_on_time(&self) -> Result<(), Failure> {
        self.commit(|ledger| Ok(((), self.mine_one(ledger))))
    }

    fn mine_one(&self, ledger: &mut Ledger) -> Vec<Record> {
        let held = self.hold_windows(ledger);
        let before_run = |ledger: &Ledger| -> BTreeSet<_> {
            ledger.running_windows().filter(|it| it.1 > RUN_BEGINS_AT).map(|it| it.0).collect()
        };
        let (before, hash) = (before_run(ledger), ledger.mine().hash);
        for &head in before.difference(&before_run(ledger)) {
            self.leases.give_time_to_contest(head, ledger.config().block_ms);
        }
        held.into_iter().chain([Record::Mined { hash }]).collect()
    }

    /// Comes before any block is made. Returns a record if that is a change.
    fn hold_windows(&self, ledger: &mut Ledger) -> Option<Record> {
        let heads = ledger.running_windows().filter(|&it| !self.leases.wait(it).is_zero());
        let heads: BTreeSet<_> = heads.map(|(head, _)| head).collect();
        ledger.hold_windows(Held::These(heads.clone())).then_some(Record::WindowsHeld(heads))
    }

    pub fn note_block_delay(&self, delay: Duration) {
        self.slowest_block_ms.fetch_max(delay.as_millis() as u64, Relaxed);
    }

    pub fn roll_back(&self, rollback: Rollback) -> Result<RolledBack, Failure> {
        let rollback = as_recorded(&rollback)?;
        let depth = rollback.depth;
        let done = self.commit(|ledger| {
            let old_height = ledger.tip().height;
            let blocks = ledger.roll_back(&rollback)?;
            let erased = blocks.iter().flat_map(|block| &block.transactions).map(|tx| tx.id);
            let (kept_height, height) = (old_height - depth, ledger.tip().height);
            let done = RolledBack { kept_height, height, erased: erased.collect() };
            Ok((done, vec![Record::RolledBack(rollback)]))
        })?;
        tracing::info!(depth, height = done.height, transfers = done.erased.len(), "rolled back");
        Ok(done)
    }

    pub fn issue(&self, code: String, decimals: u8) -> Result<Unit, Failure> {
        self.commit(|ledger| {
            Ok((ledger.issue(&code, decimals)?, vec![Record::Issued { code, decimals }]))
        })
    }

    pub fn pledge(&self, pledge: Pledge) -> Result<Pledged, Failure> {
        let pledge = as_recorded(&pledge)?;
        match self.read(|ledger| ledger.answer_without_change(&pledge))? {
            Some(answer) => Ok(answer),
            None => {
                self.commit(|it| Ok((it.pledge(&pledge), vec![Record::Pledged(pledge.into())])))
            }
        }
    }

    pub fn faucet(&self, entries: Vec<Entry>) -> Result<Vec<EntryId>, Failure> {
        let entries = as_recorded(&entries)?;
        self.commit(|ledger| Ok((ledger.faucet(&entries)?, vec![Record::Granted(entries)])))
    }

    pub fn configure(&self, change: ConfigChange) -> Result<(), Failure> {
        self.commit(|ledger| {
            let config = change.applied_to(ledger.config());
            Ok((ledger.configure(config)?, vec![Record::Configured(config)]))
        })
    }

    pub fn flood(&self, flood: Flood) -> Result<(), Failure> {
        self.commit(|ledger| Ok((ledger.set_flood(flood), vec![Record::Flooded(flood)])))
    }

    fn record_time(&self) -> Result<(), Failure> {
        self.commit(|_| Ok(((), Vec::new())))
    }

    fn commit<T>(
        &self,
        change: impl FnOnce(&mut Ledger) -> Result<(T, Vec<Record>), ControlError>,
    ) -> Result<T, Failure> {
        let Durable { ledger, journal, clock, tip_made } = &mut *self.durable.write();
        self.check_disk()?;
        *clock = clock.set_again(now());
        ledger.advance_time(clock.time_ms(now()));
        let mut first =
            [Record::Time(ledger.time_ms())].into_iter().chain(self.hold_windows(ledger));
        // These stand even if the change is refused.
        self.or_stop(first.try_for_each(|record| journal.append(&encode(&record))))?;
        let (result, records) = change(ledger)?;
        // After a read that failed, a replay could come to another block.
        self.check_disk()?;
        let written = records.iter().try_for_each(|record| journal.append(&encode(record)));
        self.or_stop(written.and_then(|()| journal.sync()))?;
        let hash = ledger.tip().hash;
        if self.tip.send_if_modified(|tip| std::mem::replace(tip, hash) != hash) {
            *tip_made = Some(now());
        }
        Ok(result)
    }

    fn or_stop(&self, written: io::Result<()>) -> Result<(), Failure> {
        if let Err(error) = written {
            self.disk_error.send_replace(Some(error.to_string()));
        }
        self.check_disk()
    }

    fn check_disk(&self) -> Result<(), Failure> {
        self.disk_error.borrow().clone().map_or(Ok(()), |error| Err(Failure::Disk(error)))
    }
}

#[cfg(test)]
mod replays;

#[cfg(test)]
mod tests {
    use headwater_format::HeadId;
    use headwater_ledger::testkit;

    use super::*;

    #[test]
    fn a_restart_with_the_date_set_back_forgets_little_of_the_time_that_views_told() {
        let folder = tempfile::tempdir().unwrap();
        let options = ServerOptions::new(folder.path());
        let (head, fuel) = (HeadId([0; 32]), testkit::key("fuel", 0).public());
        let query = ViewQuery { head, fuel, events_after: 0, known_final: None };
        let service = Service::open(&options).unwrap();
        // An hour passes with no block.
        service.durable.write().clock = Clock::new(now().wall_ms + 3_600_000, now());
        let (.., told_ms) = service.view(&query).unwrap();
        drop(service);
        let (.., after_ms) = Service::open(&options).unwrap().view(&query).unwrap();
        assert!(after_ms + UNRECORDED_MS >= told_ms);
    }
}
