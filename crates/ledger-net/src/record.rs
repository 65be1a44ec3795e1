//! What the journal says, and how a start replays it.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Entry, Hash, HeadId, LedgerId, Transfer};
use headwater_ledger::{Candidate, Config, Flood, Held, Ledger, Pledge, Rollback, Rules};

use crate::leases::lease_ms;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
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
    /// Only 0.7.0 wrote it: no window ends for at most so many ms. 0 lets them end again.
    AllWindowsHeld(u64),
    /// The calls before this were made under older rules than [`Rules::V4`].
    UpgradedToV4,
    /// The heads whose windows do not end.
    WindowsHeld(BTreeSet<HeadId>),
    /// That of the blocks which follow.
    Time(u64),
    Issued {
        code: String,
        decimals: u8,
    },
    /// The calls before this were made under older rules than [`Rules::V5`].
    UpgradedToV5,
    Pledged(Box<Pledge>),
    /// The calls before this were made under older rules than [`Rules::V6`].
    UpgradedToV6,
    /// The calls before this were made under older rules than [`Rules::V7`].
    UpgradedToV7,
}

#[derive(Debug, thiserror::Error)]
#[error("it gives another block than before; use the version that wrote this journal")]
pub(crate) struct OtherBlock;

#[derive(Clone)]
pub(crate) struct Replayed {
    pub ledger: Ledger,
    /// The settings that it was last started with.
    pub launched_with: Config,
    /// How long past the last recorded time a lease may have run.
    pub leases_ms: u64,
}

impl Replayed {
    pub fn new(first: Record) -> Result<Self> {
        let Record::Created { id, config, genesis } = first else { bail!("it is not the first") };
        let mut ledger = Ledger::under(Rules::V1, id, config)?;
        ledger.faucet(&genesis)?;
        Ok(Self { ledger, launched_with: config, leases_ms: 0 })
    }

    pub fn apply(&mut self, record: Record) -> Result<()> {
        let ledger = &mut self.ledger;
        match record {
            Record::Created { .. } => bail!("the ledger is created twice"),
            Record::Relaunched(config) => {
                ledger.configure(config)?;
                self.launched_with = config;
            }
            Record::Configured(config) => ledger.configure(config)?,
            Record::Granted(entries) => _ = ledger.faucet(&entries)?,
            Record::Issued { code, decimals } => _ = ledger.issue(&code, decimals)?,
            Record::Flooded(flood) => ledger.set_flood(flood),
            // A full queue refuses it again, and notes its bid again.
            Record::Offered(it) => _ = ledger.admit(Candidate::new(it)?.verified_before()),
            Record::Mined { hash } => ensure!(ledger.mine().hash == hash, OtherBlock),
            Record::RolledBack(rollback) => _ = ledger.roll_back(&rollback)?,
            Record::UpgradedToV2 => ledger.upgrade(Rules::V2),
            Record::UpgradedToV3 => ledger.upgrade(Rules::V3),
            Record::AllWindowsHeld(ms) => {
                self.leases_ms = ms;
                ledger.hold_windows(if ms > 0 { Held::All } else { Held::NONE });
            }
            Record::UpgradedToV4 => ledger.upgrade(Rules::V4),
            Record::UpgradedToV5 => ledger.upgrade(Rules::V5),
            Record::UpgradedToV6 => ledger.upgrade(Rules::V6),
            Record::UpgradedToV7 => ledger.upgrade(Rules::V7),
            Record::Pledged(pledge) => _ = ledger.pledge(&pledge),
            Record::WindowsHeld(heads) => _ = ledger.hold_windows(Held::These(heads)),
            Record::Time(time_ms) => {
                let passed_ms = time_ms.saturating_sub(ledger.time_ms());
                self.leases_ms = self.leases_ms.saturating_sub(passed_ms);
                ledger.advance_time(time_ms);
                self.note_leases();
            }
        }
        Ok(())
    }

    /// For a moment at which a view may have given one. None comes from block 0.
    pub fn note_leases(&mut self) {
        if self.ledger.tip().height > 0 {
            self.leases_ms = self.leases_ms.max(lease_ms(self.ledger.config().block_ms));
        }
    }
}
