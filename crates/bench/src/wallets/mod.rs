//! Orders through wallet services, beside a head's plain transfers.
//!
//! The [`orders`] are drawn from the seed. [`Firms`] starts a wallet for each firm, [`callers`] send
//! the orders, and [`books`] holds what they heard against every round of the head.
//! Then each firm reads its [`statements`].

mod books;
mod callers;
mod figures;
mod firm;
mod old_ids;
mod orders;
mod readers;
mod receiver;
mod statements;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::try_join_all;
use headwater_client::{Client, api::Condition, wallet::Wallet};
use headwater_devnet::MemberId;
use headwater_format::{Address, Asset, Entry, SecretKey};
use parking_lot::Mutex;
use tokio::task::block_in_place;

use crate::run::{Clock, Stage};
use crate::workload::{Wallets, micros};
use callers::Outcome;
pub use figures::Figures;
use firm::Firm;
pub(crate) use firm::{KEY_FILE, folder_of};
use orders::Orders;

/// What the head's first entries set aside for the wallets, in each asset.
pub const FLOAT: u64 = 1 << 58;
const TIMED_STARTS: usize = 5;
const SET_UP_PATIENCE: Duration = Duration::from_secs(1800);

/// What the audit of the head needs to know of the wallets' part, which is checked already.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Record {
    /// By snapshot, from 1.
    pub rounds: Vec<Moved>,
    pub breaches: Vec<String>,
    pub missed: Vec<String>,
    pub figures: Figures,
}

/// What the wallets' transfers did in one round.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Moved {
    pub transfers: usize,
    /// By member and asset.
    pub gains: Vec<((usize, Asset), i128)>,
}

pub(crate) struct Firms {
    settings: Wallets,
    all: Vec<Firm>,
    orders: Orders,
    /// By order.
    outcomes: Vec<Mutex<Outcome>>,
    breaches: Mutex<Vec<String>>,
}

impl Firms {
    /// Returns once every payer has what it will pay. `floats` has each asset's key and address.
    pub async fn set_up(stage: &Stage, floats: Vec<(SecretKey, Address)>) -> Result<Arc<Self>> {
        let settings = stage.workload.wallets.clone().expect("only then are there floats");
        let start = |&member: &usize| Firm::start(stage, &settings, MemberId { head: 0, member });
        let all = try_join_all(settings.members.iter().map(start)).await?;
        let (payer, deadline) = (all[0].member, Instant::now() + SET_UP_PATIENCE);
        for (asset, (key, address)) in (0..).map(Asset).zip(&floats) {
            let client = stage.devnet.client(payer)?.in_asset(asset);
            let amount = FLOAT / all.len() as u64;
            let shares = all.iter().map(|it| Entry { amount, address: it.account, asset }.into());
            let float = Wallet::new(client, key.clone(), *address)?.at_own_member(true);
            let transfer = float.prepare_with_change(shares.collect(), deadline.into()).await?;
            stage.devnet.save(payer, &transfer).await?;
        }
        let accounts = all.iter().map(|it| it.account).collect();
        let floats = floats.into_iter().map(|it| it.1).collect();
        let orders = Orders::draw(&stage.workload, &settings, accounts, floats)?;
        let outcomes = orders.all.iter().map(|_| Mutex::default()).collect();
        let breaches = Mutex::default();
        let firms = Arc::new(Self { settings, all, orders, outcomes, breaches });
        callers::fund(&firms, micros(SET_UP_PATIENCE.as_secs_f64())).await?;
        let funding = &firms.outcomes[firms.orders.traffic..];
        ensure!(funding.iter().all(|it| it.lock().legs[0].saved.is_some()), "a payer has no money");
        Ok(firms)
    }

    /// Sends the phases' orders, and returns once all have ended or the run is over.
    pub async fn run(self: Arc<Self>, stage: Arc<Stage>, clock: Clock) -> Result<Figures> {
        let sending = callers::send_traffic(&self, &stage.workload, clock);
        let reading = readers::read_all(&self, &stage.workload, clock);
        let (read, sent, cpu_us) =
            tokio::join!(biased; reading, sending, figures::cpu_by_phase(&self, &stage, clock));
        sent.map(|()| Figures::new(&self, &stage.workload, (&cpu_us, &read)))
    }

    /// `member` has the head's history, which ends at the snapshot `last`.
    pub async fn conclude(
        &self,
        stage: &Stage,
        mut figures: Figures,
        (member, last): (&Client, u64),
    ) -> Result<Record> {
        let books = books::read(self, member, last).await?;
        books.check_reports(self);
        books.check_balances(self, stage).await?;
        let has_settled = member.status().await?.member.condition == Condition::Settled;
        let (left, units) = (stage.workload.survivors(0), stage.devnet.plan().manifests[0].units());
        let began = Instant::now();
        figures.statement_lines =
            block_in_place(|| statements::check(self, &books, &left, &units, has_settled));
        figures.statements_s = began.elapsed().as_secs_f64();
        if self.settings.old_ids > 0 {
            for _ in 0..TIMED_STARTS {
                figures.starts_ms.push(self.all[0].restart().await?.as_secs_f64() * 1000.0);
            }
            callers::look_up_some(self, 0).await;
            callers::look_up_old_ids(self).await;
        }
        if self.settings.rebuild {
            let seconds = self.all[0].rebuild().await?.as_secs_f64();
            figures.rebuilt_ids_per_s = Some(books.ids_of(self, 0) as f64 / seconds);
            callers::look_up_some(self, 0).await;
        }
        let missed = figures.missed(self, &stage.workload);
        let breaches = std::mem::take(&mut *self.breaches.lock());
        Ok(Record { rounds: books.rounds, breaches, missed, figures })
    }

    /// The newest that a caller was told of.
    pub fn last_snapshot(&self) -> u64 {
        let legs = self.outcomes.iter().flat_map(|it| it.lock().legs);
        legs.filter_map(|leg| Some(leg.saved?.0)).max().unwrap_or(0)
    }

    fn breach(&self, text: String) {
        const MOST_KEPT: usize = 1000;
        let mut breaches = self.breaches.lock();
        if breaches.len() < MOST_KEPT {
            breaches.push(text);
        }
    }
}
