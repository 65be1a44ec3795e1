//! The shape of one world.

use headwater_format::Terms;
use headwater_format::limits::MIN_WINDOW_BLOCKS;
use headwater_guard::{fuel_plan, reserve_amount};
use headwater_head::Tuning;
use headwater_ledger::Config as LedgerConfig;
use headwater_store::StoreConfig;

use crate::dice::Dice;

/// So long that no run reaches it.
pub const NO_STALL_LIMIT: u64 = 10_000;

/// What a fuel key starts with.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fuel {
    AsPlanned,
    /// The guard must split it before the member signs.
    OneEntry,
    /// The reserve for disputes, and too little for routine work.
    Meagre,
}

impl Fuel {
    pub(crate) fn amounts(self, terms: &Terms) -> Vec<u64> {
        let plan = fuel_plan(terms);
        match self {
            Self::AsPlanned => plan,
            Self::OneEntry => vec![plan.iter().sum()],
            Self::Meagre => {
                let reserve = plan.into_iter().filter(|amount| *amount <= reserve_amount(terms));
                reserve.chain([5]).collect()
            }
        }
    }
}

#[derive(Debug, Clone)]
pub struct Setup {
    pub heads: usize,
    pub members: usize,
    /// Every head has the same members, with the same keys.
    pub shared_members: bool,
    /// The last this many members of each head collude.
    pub liars: usize,
    /// The first this many members of each head have a watchtower.
    pub towers: usize,
    /// The last this many honest members of each head are groups. Only scripts give one a watchtower.
    pub groups: usize,
    /// For every member but the first, whose fuel is as planned.
    pub fuel: Fuel,
    /// How many there are besides the coin. With any, clients also make and take offers.
    pub assets: usize,
    pub terms: Terms,
    /// Operators approve one amendment of the terms after another.
    pub amends: bool,
    /// Members are slowed down now and then, and overloaded.
    pub is_loaded: bool,
    pub ledger: LedgerConfig,
    pub store: StoreConfig,
    pub tuning: Tuning,
    /// One way, between any two machines.
    pub delay_us: u64,
    /// What now and then comes on top of a delay, a sync or a job.
    pub hiccup_us: u64,
    pub sync_us: u64,
    /// Prints every step.
    pub trace: bool,
}

impl Default for Setup {
    fn default() -> Self {
        Self {
            heads: 1,
            members: 3,
            shared_members: false,
            liars: 0,
            towers: 0,
            groups: 0,
            fuel: Fuel::AsPlanned,
            assets: 0,
            amends: false,
            is_loaded: false,
            terms: Terms {
                window_blocks: MIN_WINDOW_BLOCKS,
                stall_limit_blocks: NO_STALL_LIMIT,
                checkpoint_transfers: 150,
                ..Terms::default()
            },
            ledger: LedgerConfig { block_ms: 500, ..LedgerConfig::default() },
            store: StoreConfig { history_bytes: 256 << 10, segment_bytes: 16 << 10 },
            tuning: Tuning::default(),
            delay_us: 500,
            hiccup_us: 5_000,
            sync_us: 300,
            trace: std::env::var_os("HEADWATER_SIM_TRACE").is_some(),
        }
    }
}

impl Setup {
    pub(crate) fn draw(dice: &mut Dice) -> Self {
        let usual = Self::default();
        let members = match dice.index(200) {
            0 => dice.within(6..=16) as usize,
            _ => dice.one_of(&[2, 2, 2, 3, 3, 3, 3, 4, 4, 5]),
        };
        let heads = if members < 4 && dice.percent(3) { 2 } else { 1 };
        let stall_limit_blocks =
            if dice.percent(15) { dice.within(8..=30) } else { NO_STALL_LIMIT };
        let history_bytes = dice.one_of(&[24, 32, 64, 256]) * members as u64 * 1024;
        Self {
            heads,
            members,
            shared_members: false,
            liars: if dice.percent(45) { 1 + dice.index(members - 1) } else { 0 },
            towers: if dice.percent(30) { 1 + dice.index(members) } else { 0 },
            fuel: if dice.percent(25) {
                dice.one_of(&[Fuel::OneEntry, Fuel::Meagre])
            } else {
                usual.fuel
            },
            terms: Terms {
                stall_limit_blocks,
                checkpoint_transfers: dice.one_of(&[1, 60, 150, 400]),
                // The first deposit must fit.
                max_entries: dice.one_of(&[20, 1000, 1000, 1000]).max(members as u64 + 6),
                ..usual.terms
            },
            ledger: LedgerConfig {
                block_ms: dice.one_of(&[250, 500, 1000]),
                tx_per_block: dice.one_of(&[8, 300]),
                queue_tx: 32,
                ..usual.ledger
            },
            store: StoreConfig { history_bytes, segment_bytes: history_bytes / 16 },
            tuning: Tuning {
                max_open_transfers: dice.one_of(&[6, 1000, 1000]),
                inline_transfers: dice.one_of(&[0, 0, 2, 256]),
                ..usual.tuning
            },
            delay_us: 50 + dice.up_to(20_000),
            hiccup_us: dice.up_to(50_000),
            sync_us: 50 + dice.up_to(5_000),
            ..usual
        }
    }

    pub(crate) fn with_groups(self, dice: &mut Dice) -> Self {
        let honest = self.members - self.liars;
        let groups = dice.one_of(&[1, 1, 2, 3]).min(honest);
        Self { groups, towers: self.towers.min(honest - groups), ..self }
    }

    pub(crate) fn with_assets(self, dice: &mut Dice) -> Self {
        // Each asset's first deposit must fit.
        let terms = Terms { max_entries: 3 * self.terms.max_entries, ..self.terms };
        Self { assets: dice.within(1..=2) as usize, terms, ..self }
    }

    pub fn block_us(&self) -> u64 {
        self.ledger.block_ms * 1000
    }
}
