//! The ledger behind a lock, with a journal of every call that changed it.
//!
//! The core is deterministic, so replaying those calls restores the chain and the queue alike.
//! The lock is held until a change is durable: no subscriber sees a block that a crash could erase.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{
    Entry, EntryId, Hash, HeadView, LedgerId, Transfer, ViewQuery, decode, encode,
};
use headwater_ledger::{
    Candidate, Config, ControlError, Flood, Ledger, OfferError, Offered, Rollback, Rules, Verified,
};
use headwater_lookout::Now;
use parking_lot::RwLock;
use tokio::sync::watch;

use crate::journal::Journal;
use crate::leases::Leases;
use crate::wire::MAX_WAIT_MS;
use crate::{ConfigChange, Info, RolledBack, ServerOptions, mono_us, now};

#[derive(BorshSerialize, BorshDeserialize)]
enum Record {
    Created {
        id: LedgerId,
        config: Config,
        genesis: Vec<Entry>,
    },
    /// Started with other settings than the time before.
    Relaunched(Config),
    Configured(Config),
    Granted(Vec<Entry>),
    Flooded(Flood),
    Offered(Arc<Transfer>),
    Mined {
        hash: Hash,
    },
    RolledBack(Rollback),
    /// The calls before this were made under [`Rules::V1`].
    UpgradedToV2,
    /// The calls before this were made under older rules than [`Rules::V3`].
    UpgradedToV3,
    /// No window ends for at most so many ms. 0 lets them end again.
    WindowsHeld(u64),
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error(transparent)]
    Refused(#[from] ControlError),
    #[error("{0}; offer it again shortly")]
    Busy(String),
    #[error("the ledger has stopped, as it cannot write its journal: {0}")]
    Disk(String),
}

struct Durable {
    ledger: Ledger,
    journal: Journal,
    /// None for a tip from before this start.
    tip_made: Option<Now>,
}

pub(crate) struct Service {
    durable: RwLock<Durable>,
    tip: watch::Sender<Hash>,
    /// Set once memory may be ahead of the disk. Nothing is served from then on.
    disk_error: watch::Sender<Option<String>>,
    slowest_block_ms: AtomicU64,
    leases: Leases,
}

impl Service {
    pub fn open(path: &Path, options: &ServerOptions) -> anyhow::Result<Self> {
        let config = options.config;
        if !path.exists() {
            let id = options.id.unwrap_or_else(|| LedgerId(rand::random()));
            Ledger::new(id, config)?.faucet(&options.genesis).context("bad genesis entries")?;
            let created = Record::Created { id, config, genesis: options.genesis.clone() };
            Journal::create(path, &encode(&created))?;
        }
        let (mut replayed, mut held_ms) = (None, 0);
        let journal = Journal::open(path, |bytes| {
            let record = decode(bytes)?;
            if let Record::WindowsHeld(ms) = record {
                held_ms = ms;
            }
            replay(&mut replayed, record)
        })?;
        let (ledger, launched_with) = replayed.context("it has no records")?;
        let id = ledger.id();
        ensure!(options.id.is_none_or(|wanted| wanted == id), "it holds another ledger, {id}");
        let leases = Leases::default();
        leases.await_for(held_ms);
        // An earlier process may just have given one. None comes from block 0.
        if ledger.tip().height > 0 {
            leases.give(mono_us(), ledger.config().block_ms);
        }
        let service = Self {
            tip: watch::Sender::new(ledger.tip().hash),
            durable: RwLock::new(Durable { ledger, journal, tip_made: None }),
            disk_error: watch::Sender::new(None),
            slowest_block_ms: AtomicU64::new(0),
            leases,
        };
        if service.read(Ledger::rules)? < Rules::V3 {
            service.commit(|ledger| Ok((ledger.upgrade(Rules::V3), vec![Record::UpgradedToV3])))?;
        }
        // What was changed while running stays, but for the settings that this start changes.
        if config != launched_with {
            service.commit(|ledger| {
                let merged =
                    ConfigChange::between(launched_with, config).applied_to(ledger.config());
                let mut records = service.set_config(ledger, merged)?;
                records.insert(records.len() - 1, Record::Relaunched(config));
                Ok(((), records))
            })?;
        }
        Ok(service)
    }

    pub fn read<T>(&self, query: impl FnOnce(&Ledger) -> T) -> Result<T, Failure> {
        let durable = self.durable.read();
        self.check_disk()?;
        Ok(query(&durable.ledger))
    }

    /// With its tip's age in ms.
    pub fn view(&self, query: &ViewQuery) -> Result<(HeadView, Option<u64>), Failure> {
        let durable = self.durable.read();
        self.check_disk()?;
        if let Some(made) = durable.tip_made {
            self.leases.give(made.mono_us, durable.ledger.config().block_ms);
        }
        Ok((durable.ledger.view(query), durable.tip_made.map(|made| now().ms_since(made))))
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
        })
    }

    /// Returns once the tip is another, or a little after the next block was due.
    pub async fn wait_past(&self, tip: Option<Hash>, wait_ms: u64) -> Result<(), Failure> {
        let Some(tip) = tip else { return Ok(()) };
        let block_ms = self.read(|ledger| ledger.config().block_ms)?;
        let wait = Duration::from_millis(wait_ms.min(MAX_WAIT_MS).min(block_ms + block_ms / 4));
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
    pub fn admit(&self, verified: Verified) -> Result<Result<Offered, OfferError>, Failure> {
        let record = encode(&Record::Offered(verified.transfer().clone()));
        let Durable { ledger, journal, .. } = &mut *self.durable.write();
        self.check_disk()?;
        let turned_away_fee = ledger.turned_away_fee();
        let outcome = ledger.check_tag(&verified).and_then(|()| ledger.admit(verified));
        if outcome == Ok(Offered::Queued) || ledger.turned_away_fee() != turned_away_fee {
            self.or_stop(journal.append(&record))?;
        }
        Ok(outcome)
    }

    /// On the operator's order. Such blocks always count, as they serve to skip a window.
    pub fn mine(&self, blocks: u64) -> Result<(), Failure> {
        self.commit(|ledger| {
            let mut records = Vec::from_iter(hold_windows(ledger, 0));
            records.extend((0..blocks).map(|_| Record::Mined { hash: ledger.mine().hash }));
            records.extend(hold_windows(ledger, self.leases.wait_ms()));
            Ok(((), records))
        })
    }

    pub fn mine_on_time(&self) -> Result<(), Failure> {
        self.commit(|ledger| {
            let mut records = Vec::from_iter(hold_windows(ledger, self.leases.wait_ms()));
            records.push(Record::Mined { hash: ledger.mine().hash });
            Ok(((), records))
        })
    }

    pub fn note_block_delay(&self, delay: Duration) {
        self.slowest_block_ms.fetch_max(delay.as_millis() as u64, Relaxed);
    }

    pub fn roll_back(&self, rollback: Rollback) -> Result<RolledBack, Failure> {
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

    pub fn faucet(&self, entries: Vec<Entry>) -> Result<Vec<EntryId>, Failure> {
        self.commit(|ledger| Ok((ledger.faucet(&entries)?, vec![Record::Granted(entries)])))
    }

    pub fn configure(&self, change: ConfigChange) -> Result<(), Failure> {
        self.commit(|ledger| Ok(((), self.set_config(ledger, change.applied_to(ledger.config()))?)))
    }

    /// The settings are in the last record, so that no torn write keeps them without their hold.
    fn set_config(&self, ledger: &mut Ledger, config: Config) -> Result<Vec<Record>, ControlError> {
        let is_faster = config.block_ms < ledger.config().block_ms;
        ledger.configure(config)?;
        let mut records = Vec::new();
        if is_faster {
            self.leases.await_all();
            if let ms @ 1.. = self.leases.wait_ms() {
                tracing::info!(ms, "no window ends until the leases of the longer block time have");
                ledger.hold_windows(true);
                records.push(Record::WindowsHeld(ms));
            }
        }
        records.push(Record::Configured(config));
        Ok(records)
    }

    pub fn flood(&self, flood: Flood) -> Result<(), Failure> {
        self.commit(|ledger| Ok((ledger.set_flood(flood), vec![Record::Flooded(flood)])))
    }

    fn commit<T>(
        &self,
        change: impl FnOnce(&mut Ledger) -> Result<(T, Vec<Record>), ControlError>,
    ) -> Result<T, Failure> {
        let Durable { ledger, journal, tip_made } = &mut *self.durable.write();
        self.check_disk()?;
        let (result, records) = change(ledger)?;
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

/// Holds them unless `ms` is 0. Returns a record if that is a change.
fn hold_windows(ledger: &mut Ledger, ms: u64) -> Option<Record> {
    let is_change = ledger.are_windows_held() != (ms > 0);
    ledger.hold_windows(ms > 0);
    is_change.then_some(Record::WindowsHeld(ms))
}

/// `replayed` is the ledger so far, and the settings that it was last started with.
fn replay(replayed: &mut Option<(Ledger, Config)>, record: Record) -> anyhow::Result<()> {
    let Some((ledger, launched_with)) = replayed else {
        let Record::Created { id, config, genesis } = record else { bail!("it is not the first") };
        replayed.insert((Ledger::under(Rules::V1, id, config)?, config)).0.faucet(&genesis)?;
        return Ok(());
    };
    match record {
        Record::Created { .. } => bail!("the ledger is created twice"),
        Record::Relaunched(config) => {
            ledger.configure(config)?;
            *launched_with = config;
        }
        Record::Configured(config) => ledger.configure(config)?,
        Record::Granted(entries) => _ = ledger.faucet(&entries)?,
        Record::Flooded(flood) => ledger.set_flood(flood),
        // A full queue refuses it again, and notes its bid again.
        Record::Offered(transfer) => _ = ledger.admit(Candidate::new(transfer)?.verified_before()),
        Record::Mined { hash } => ensure!(
            ledger.mine().hash == hash,
            "it gives another block than before; use the version that wrote this journal"
        ),
        Record::RolledBack(rollback) => _ = ledger.roll_back(&rollback)?,
        Record::UpgradedToV2 => ledger.upgrade(Rules::V2),
        Record::UpgradedToV3 => ledger.upgrade(Rules::V3),
        Record::WindowsHeld(ms) => ledger.hold_windows(ms > 0),
    }
    Ok(())
}
