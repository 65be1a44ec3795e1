//! Each key's unspent entries while a plan is made.

use std::collections::VecDeque;

use super::draws::Draws;

/// After this many payers in a row with nothing to spend, take the next key that has something.
const PAYER_DRAWS: usize = 64;
/// How long a member that has nothing to spend is left alone.
const DRY_SPELL_US: u64 = 10_000;
const NEVER_MS: u32 = u32::MAX;

pub(super) struct Purses {
    /// By key, oldest first: a coin, and the millisecond from which it may be spent.
    coins: Vec<VecDeque<(u32, u32)>>,
    /// By key: that millisecond of its oldest coin. Most payers drawn are only looked up here.
    first_ripe_ms: Vec<u32>,
    /// By member.
    sweeps: Vec<Sweep>,
}

#[derive(Clone, Copy, Default)]
struct Sweep {
    offset: u32,
    dry_until_us: u64,
}

impl Purses {
    pub fn new(keys: usize, members: usize) -> Self {
        let (coins, first_ripe_ms) = (vec![VecDeque::new(); keys], vec![NEVER_MS; keys]);
        Self { coins, first_ripe_ms, sweeps: vec![Sweep::default(); members] }
    }

    pub fn put(&mut self, key: u32, coin: u32, ripe_us: u64) {
        let (coins, ripe_ms) = (&mut self.coins[key as usize], ripe_us.div_ceil(1000) as u32);
        if coins.is_empty() {
            self.first_ripe_ms[key as usize] = ripe_ms;
        }
        coins.push_back((coin, ripe_ms));
    }

    /// Takes up to `count` of the oldest ripe coins of one of `member`'s keys that `may_pay`.
    pub fn take(
        &mut self,
        draws: &mut Draws,
        (member, may_pay): (usize, impl Fn(u32) -> bool),
        count: usize,
        now_us: u64,
    ) -> Option<Vec<u32>> {
        let key = self.payer(draws, member, may_pay, now_us)?;
        let mut taken = Vec::with_capacity(count);
        while taken.len() < count && self.can_pay(key, now_us) {
            let coins = &mut self.coins[key as usize];
            taken.extend(coins.pop_front().map(|(coin, _)| coin));
            self.first_ripe_ms[key as usize] = coins.front().map_or(NEVER_MS, |oldest| oldest.1);
        }
        Some(taken)
    }

    fn payer(
        &mut self,
        draws: &mut Draws,
        member: usize,
        may_pay: impl Fn(u32) -> bool,
        now_us: u64,
    ) -> Option<u32> {
        let Sweep { offset, dry_until_us } = self.sweeps[member];
        if now_us < dry_until_us {
            return None;
        }
        let keys = draws.keys(member);
        let count = keys.len() as u32;
        let mut drawn = (0..PAYER_DRAWS).map(|_| draws.payer(member));
        if let Some(key) = drawn.find(|&key| self.can_pay(key, now_us) && may_pay(key)) {
            return Some(key);
        }
        let mut swept = (0..count).map(|step| keys.start + (offset + step) % count);
        let found = swept.find(|&key| self.can_pay(key, now_us) && may_pay(key));
        match found {
            Some(key) => self.sweeps[member].offset = key - keys.start,
            None => self.sweeps[member].dry_until_us = now_us + DRY_SPELL_US,
        }
        found
    }

    fn can_pay(&self, key: u32, now_us: u64) -> bool {
        u64::from(self.first_ripe_ms[key as usize]) * 1000 <= now_us
    }
}
