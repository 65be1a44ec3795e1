//! Everything that one head's clients will send, drawn from the seed before traffic starts.
//!
//! A plan names keys, entries and transfers by number. It is also the audit's model.

mod draws;
mod load;
mod purses;
mod stakes;
mod traffic;

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::Asset;
use headwater_format::limits::MAX_TRANSFER_BYTES;
use rayon::prelude::*;

pub use self::stakes::Stakes;
use crate::workload::Workload;

/// One connection carries at most about this many transfers a second, so no task is the limit.
const LINE_RATE_PER_S: f64 = 40_000.0;
const MAX_LINES_PER_MEMBER: usize = 16;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    /// Made on the main ledger. Step 0 is the deposit that funds the head.
    Deposit,
    /// Fans step 0 out into the head's first entries.
    Load,
    Payment,
    /// Spends the last output of the step before it, without waiting.
    Chained,
    Withdrawal,
    /// A payment whose rival is the next step.
    Contested,
    Rival,
    BadSignature,
    WrongKey,
    Overspend,
    UnknownInput,
    /// The last transfer through each member of a head that stays open.
    Farewell,
}

impl Kind {
    pub fn is_bad(self) -> bool {
        matches!(self, Self::BadSignature | Self::WrongKey | Self::Overspend | Self::UnknownInput)
    }

    /// Whether it counts toward a phase's rate. A rival pair counts once.
    pub fn is_offered(self) -> bool {
        matches!(self, Self::Payment | Self::Chained | Self::Contested)
    }
}

/// One transfer or deposit.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Step {
    pub due_us: u64,
    pub kind: Kind,
    /// The connection that it is sent on.
    pub line: u16,
    #[borsh(skip)]
    asset: u8,
    first_input: u32,
    first_output: u32,
}

/// An output of a step.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Coin {
    pub amount: u64,
    pub key: u32,
    pub made_by: u32,
}

/// Keys are numbered from the members' funds keys on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Custody {
    Funds { member: u8 },
    Account { member: u8 },
    Own,
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Duplicate {
    pub due_us: u64,
    pub step: u32,
    pub line: u16,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = find_assets)]
pub struct Plan {
    pub keys: Vec<Custody>,
    /// The first steps are a deposit of each.
    #[borsh(skip)]
    pub assets: usize,
    /// The member that each connection goes to.
    pub lines: Vec<u8>,
    /// Each comes after the steps whose outputs it spends.
    pub steps: Vec<Step>,
    pub coins: Vec<Coin>,
    inputs: Vec<u32>,
    pub duplicates: Vec<Duplicate>,
    /// Transfers that were due when their member had no entry old enough to spend.
    pub unfunded: u64,
}

impl Plan {
    pub fn new(workload: &Workload, head: usize) -> anyhow::Result<Self> {
        let group = workload.group(head);
        let mut plan = Self { assets: group.assets, ..Self::default() };
        let rate_per_weight =
            workload.top_rate() * group.rate_scale / group.weights.iter().sum::<f64>();
        for (member, weight) in group.weights.iter().enumerate() {
            let lines = (weight * rate_per_weight / LINE_RATE_PER_S).ceil() as usize;
            plan.lines.extend(vec![member as u8; lines.clamp(1, MAX_LINES_PER_MEMBER)]);
        }
        let seed = workload.seed.wrapping_add(head as u64);
        let mut draws = draws::Draws::new(seed, group, &workload.traffic, &mut plan)?;
        let loaded = load::add(&mut plan, &mut draws, group, workload.has_wallets(head))?;
        traffic::add(&mut plan, draws, &loaded, workload, head)?;
        Ok(plan)
    }

    /// A history does not store them, as they follow from its steps.
    fn find_assets(&mut self) {
        self.assets = self.steps.iter().take_while(|it| it.kind == Kind::Deposit).count();
        for at in 0..self.steps.len() {
            let Step { kind, first_input, .. } = self.steps[at];
            let input = self.inputs.get(first_input as usize).filter(|_| kind != Kind::Deposit);
            self.steps[at].asset = self.asset_made(at, input);
        }
    }

    fn asset_made(&self, step: usize, first_input: Option<&u32>) -> u8 {
        let parent = |coin: &u32| self.steps.get(self.coins.get(*coin as usize)?.made_by as usize);
        let deposited = if step < self.assets { step as u8 } else { 0 };
        first_input.and_then(parent).map_or(deposited, |it| it.asset)
    }

    /// What an account holds. Funds keys also hold the first entries' money on its way to them.
    pub fn asset_of_key(&self, key: u32) -> Asset {
        let asset = Asset(key % self.assets as u32);
        let is_coin = asset.is_coin() || matches!(self.keys[key as usize], Custody::Funds { .. });
        if is_coin { Asset::COIN } else { asset }
    }

    /// In a head with wallets, the key that holds their money in this asset at first.
    pub fn float_key(&self, asset: usize) -> usize {
        (0..self.keys.len()).rfind(|key| key % self.assets == asset).unwrap_or(0)
    }

    /// Of all that `step` spends and makes.
    pub fn asset(&self, step: usize) -> Asset {
        Asset(self.steps[step].asset.into())
    }

    /// The numbers of the coins that `step` spends.
    pub fn inputs(&self, step: usize) -> &[u32] {
        &self.inputs[self.input_span(step)]
    }

    /// Where the inputs of `step` are among those of all steps.
    pub fn input_span(&self, step: usize) -> Range<usize> {
        let end = self.steps.get(step + 1).map_or(self.inputs.len(), |s| s.first_input as usize);
        self.steps[step].first_input as usize..end
    }

    /// The step that made each input of all steps.
    pub fn all_parents(&self) -> Vec<u32> {
        self.inputs.par_iter().map(|&coin| self.coins[coin as usize].made_by).collect()
    }

    /// The numbers of the coins that `step` makes.
    pub fn outputs(&self, step: usize) -> Range<usize> {
        let end = self.steps.get(step + 1).map_or(self.coins.len(), |s| s.first_output as usize);
        self.steps[step].first_output as usize..end
    }

    /// The steps that made the coins that `step` spends.
    pub fn parents(&self, step: usize) -> impl Iterator<Item = usize> {
        self.inputs(step).iter().map(|&coin| self.coins[coin as usize].made_by as usize)
    }

    /// The only output of a deposit or a withdrawal.
    pub fn sole_coin(&self, step: usize) -> Coin {
        self.coins[self.steps[step].first_output as usize]
    }

    pub fn member(&self, step: usize) -> usize {
        self.lines[usize::from(self.steps[step].line)].into()
    }

    pub fn steps_of(&self, kind: Kind) -> impl Iterator<Item = usize> {
        (0..self.steps.len()).filter(move |&step| self.steps[step].kind == kind)
    }

    /// Whether every number in it points at something, as a plan read from a file must be shown to.
    pub fn is_whole(&self, members: usize) -> bool {
        let rises = |a: &Step, b: &Step| {
            a.first_input <= b.first_input
                && a.first_output < b.first_output
                && (a.kind == Kind::Contested) == (b.kind == Kind::Rival)
        };
        let ends_inside = |last: &Step| {
            last.first_input as usize <= self.inputs.len()
                && (last.first_output as usize) < self.coins.len()
                && last.kind != Kind::Contested
        };
        let known = |coin: &Coin| {
            (coin.key as usize) < self.keys.len() && (coin.made_by as usize) < self.steps.len()
        };
        self.steps.is_sorted_by(rises)
            && self.assets > 0
            && self.steps.first().is_some_and(|first| first.kind == Kind::Deposit)
            && self.steps.last().is_some_and(ends_inside)
            && self.steps.iter().all(|step| usize::from(step.line) < self.lines.len())
            && self.lines.iter().all(|&member| usize::from(member) < members)
            && self.inputs.iter().all(|&coin| (coin as usize) < self.coins.len())
            && self.coins.iter().all(known)
            && self.keys.iter().all(|key| key.member().is_none_or(|member| member < members))
    }

    /// Adds a step with `outputs` of (key, amount), and returns its number.
    fn push(&mut self, kind: Kind, at: Slot, inputs: &[u32], outputs: &[(u32, u64)]) -> usize {
        let made_by = self.steps.len() as u32;
        let (first_input, first_output) = (self.inputs.len() as u32, self.coins.len() as u32);
        let asset = self.asset_made(made_by as usize, inputs.first());
        self.steps.push(Step {
            due_us: at.due_us,
            kind,
            line: at.line,
            asset,
            first_input,
            first_output,
        });
        self.inputs.extend(inputs);
        self.coins.extend(outputs.iter().map(|&(key, amount)| Coin { amount, key, made_by }));
        made_by as usize
    }
}

impl Custody {
    /// The member whose funds key is paid for this key's entries.
    pub fn member(self) -> Option<usize> {
        match self {
            Self::Funds { member } | Self::Account { member } => Some(member.into()),
            Self::Own => None,
        }
    }
}

/// When and where a step is sent.
#[derive(Debug, Clone, Copy)]
struct Slot {
    due_us: u64,
    line: u16,
}

/// How many outputs to account addresses fit in a transfer with one witness.
pub(crate) fn outputs_that_fit(inputs: usize) -> usize {
    const FIXED_BYTES: usize = 160;
    const INPUT_BYTES: usize = 32;
    const OUTPUT_BYTES: usize = 79;
    (MAX_TRANSFER_BYTES - FIXED_BYTES - inputs * INPUT_BYTES) / OUTPUT_BYTES
}
