//! Every order of a run, drawn from the seed.

use std::collections::BTreeMap;

use anyhow::Result;
use headwater_format::{Address, Asset};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, LogNormal, Zipf};

use crate::workload::{Wallets, Workload};

const MAX_AMOUNT: f64 = 1e8;
/// The most that a wallet takes in one request.
const BACKLOG_BATCH: usize = 10_000;

/// A sub-account, or with 0 the firm's account.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Party {
    pub firm: u8,
    pub sub: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Deal {
    Payment,
    Swap { price: u64, asset: Asset },
    Reservation { captured: u64 },
}

/// A trade is two orders: its maker's, which is leg 0, and its taker's.
#[derive(Debug, Clone, Copy)]
pub struct Order {
    pub due_us: u64,
    pub phase: usize,
    pub from: Party,
    pub to: Party,
    pub asset: Asset,
    pub amount: u64,
    pub deal: Deal,
    pub is_looked_up: bool,
    /// Its wait is not among its phase's.
    pub is_backlog: bool,
}

pub struct Orders {
    /// By firm.
    pub accounts: Vec<Address>,
    /// By asset: where the firms' money comes from.
    pub floats: Vec<Address>,
    pub all: Vec<Order>,
    /// So many are the phases', in order of time. The rest give the payers their money beforehand.
    pub traffic: usize,
}

impl Order {
    pub fn legs(&self) -> usize {
        if self.deal == Deal::Payment { 1 } else { 2 }
    }

    pub fn firm_of(&self, leg: usize) -> usize {
        [self.from, self.to][leg].firm.into()
    }
}

pub fn id(number: usize, leg: usize) -> String {
    format!("{}-{number}", ["order", "take"][leg])
}

impl Orders {
    /// Requests arrive as a Poisson process, and all the orders of one are due together.
    pub fn draw(
        workload: &Workload,
        settings: &Wallets,
        accounts: Vec<Address>,
        floats: Vec<Address>,
    ) -> Result<Self> {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(!workload.seed);
        let (traffic, assets) = (&workload.traffic, workload.group(0).assets as u32);
        let amounts = LogNormal::new(traffic.amount_median.ln(), traffic.amount_sigma)?;
        let (makers, firms) = (WeightedIndex::new(&settings.weights)?, settings.members.len());
        let mut all = Vec::new();
        for (phase, (each, span)) in workload.phase_spans_us().enumerate() {
            let Some(orders) = each.orders.as_ref().filter(|it| it.rate > 0.0) else { continue };
            let subs = Zipf::new(f64::from(orders.sub_accounts.max(1)), orders.skew)?;
            let gap_us = 1e6 * orders.batch as f64 / orders.rate;
            let firsts = (0..orders.backlog).step_by(BACKLOG_BATCH);
            let sizes = firsts.map(|first| BACKLOG_BATCH.min(orders.backlog - first));
            // A microsecond apart, as orders that are due together share a request.
            let mut backlog = (span.start..).zip(sizes).peekable();
            let mut at_us = (span.start + orders.backlog.div_ceil(BACKLOG_BATCH) as u64) as f64
                + gap_us * rng.sample::<f64, _>(Exp1);
            while backlog.peek().is_some() || at_us < span.end as f64 {
                let is_backlog = backlog.peek().is_some();
                let (due_us, size) = backlog.next().unwrap_or((at_us as u64, orders.batch));
                let maker = rng.sample(&makers);
                for _ in 0..size {
                    let [amount, price] =
                        [(); 2].map(|()| rng.sample(amounts).round().clamp(1.0, MAX_AMOUNT) as u64);
                    let taker = (maker + rng.random_range(1..firms)) % firms;
                    let [from, to] = [maker, taker].map(|firm| Party {
                        firm: firm as u8,
                        sub: orders.sub_accounts.min(rng.sample(subs) as u32),
                    });
                    let (asset, kind) = (rng.random_range(0..assets), rng.random::<f64>());
                    let deal = if kind < orders.swap_share {
                        let asset = Asset((asset + rng.random_range(1..assets)) % assets);
                        Deal::Swap { price, asset }
                    } else if kind < orders.swap_share + orders.reservation_share {
                        Deal::Reservation { captured: amount.min(price) }
                    } else {
                        Deal::Payment
                    };
                    let is_looked_up = rng.random::<f64>() < orders.look_up_share;
                    let asset = Asset(asset);
                    all.push(Order {
                        due_us,
                        phase,
                        from,
                        to,
                        asset,
                        amount,
                        deal,
                        is_looked_up,
                        is_backlog,
                    });
                }
                if !is_backlog {
                    at_us += gap_us * rng.sample::<f64, _>(Exp1);
                }
            }
        }
        let traffic = all.len();
        all.extend(funding(&all));
        Ok(Self { accounts, floats, all, traffic })
    }

    #[cfg(test)]
    pub fn one_payment(amount: u64) -> Self {
        let account = |()| Address::owner_only(headwater_format::SecretKey::generate().public());
        let ([from, to], asset) = ([0, 1].map(|firm| Party { firm, sub: 0 }), Asset::COIN);
        let (deal, (due_us, phase, is_looked_up, is_backlog)) = (Deal::Payment, Default::default());
        let all =
            vec![Order { due_us, phase, from, to, asset, amount, deal, is_looked_up, is_backlog }];
        Self { accounts: [(); 2].map(account).into(), floats: Vec::new(), all, traffic: 1 }
    }

    pub fn address(&self, party: Party) -> Address {
        self.accounts[usize::from(party.firm)].sub_account(party.sub)
    }
}

/// Twice what each will pay, so that payments need change.
fn funding(traffic: &[Order]) -> Vec<Order> {
    let mut needs = BTreeMap::<_, u64>::new();
    for order in traffic {
        *needs.entry((order.from, order.asset)).or_default() += order.amount;
        if let Deal::Swap { price, asset } = order.deal {
            *needs.entry((order.to, asset)).or_default() += price;
        }
    }
    needs.retain(|(party, _), _| party.sub > 0);
    let order = |((to, asset), need): ((Party, _), u64)| Order {
        due_us: 0,
        phase: 0,
        from: Party { sub: 0, ..to },
        to,
        asset,
        amount: 2 * need,
        deal: Deal::Payment,
        is_looked_up: false,
        is_backlog: false,
    };
    needs.into_iter().map(order).collect()
}
