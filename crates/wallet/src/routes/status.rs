//! How the wallet stands.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::{Json, extract::State, routing::get};
use futures_util::{StreamExt, stream};
use headwater_book::{Counts, Funds, Refusal, Standing, Summary};
use headwater_client::api::{Condition, ErrorCode};
use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{Address, Asset, HeadAddress, HeadId, PublicKey, Sum, TransferId};
use headwater_http::extract::Query;
use headwater_http::problem::{Problem, Result};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::causes::BARRED;
use super::{Routes, ServiceState, Shared};
use crate::core::Wallet;
use crate::incoming::Part;
use crate::report::{NOT_SAVING, explain_bar};
use crate::waits::Waits;
use crate::{Time, explain_refusal};

/// In a stall no member gives a balance, and the status is wanted all the more.
pub const BALANCE_PATIENCE: Duration = Duration::from_millis(500);
const REFRESH_PAUSE: Duration = Duration::from_millis(2);
pub const BALANCES_AT_ONCE: usize = 32;

#[derive(Deserialize)]
struct StatusQuery {
    balances: Option<bool>,
}

#[derive(Serialize)]
pub struct Status {
    pub head: HeadId,
    pub role: &'static str,
    pub instance: String,
    /// A partner of release 0.9.0 would take plain cursors from limited tokens if this were missing.
    pub journal_id: String,
    pub term: u64,
    pub book: Option<Address>,
    pub book_snapshot: u64,
    pub ledger_height: Option<u64>,
    pub member: Option<String>,
    pub condition: Option<Condition>,
    pub pending: usize,
    pub waiting: usize,
    pub oldest_pending_ms: Option<u64>,
    pub waits: Waits,
    pub saved: u64,
    pub cancelled: u64,
    pub failed: u64,
    pub conflicts: u64,
    pub merges: u64,
    pub history_gone_until: Option<Time>,
    pub unread_adoptions: Vec<TransferId>,
    pub journal_damage: Vec<String>,
    pub webhook_errors: BTreeMap<String, String>,
    pub webhook_places: BTreeMap<String, String>,
    pub accounts: BTreeMap<String, Account>,
}

#[serde_as]
#[derive(Serialize)]
pub struct Account {
    pub address: Address,
    pub head_address: HeadAddress,
    #[serde_as(as = "Option<DisplayFromStr>")]
    pub available: Option<u128>,
    pub assets: Option<Vec<Sum>>,
    pub key: Option<PublicKey>,
    pub sub_accounts: usize,
    pub free_entries: Option<usize>,
    pub queued: usize,
    pub journal: &'static str,
    pub feed_lag_ms: Option<u64>,
    pub webhook_lag_ms: Option<u64>,
    pub webhook_batch_size: Option<usize>,
    pub webhook_cursor: Option<String>,
    pub sub_accounts_cursor: Option<String>,
    pub former_cursors: BTreeMap<String, String>,
    pub unlisted_formers: Vec<Address>,
}

pub fn open_routes() -> Routes {
    let health = async |State(service): Shared| service.inspect(|_| "ok\n").await;
    Routes::new().route("/healthz", get(health)).route("/readyz", get(ready))
}

pub fn routes() -> Routes {
    let status = async |State(service): Shared, Query(query): Query<StatusQuery>| {
        service.status(query.balances != Some(false)).await.map(Json)
    };
    Routes::new().route("/v1/status", get(status))
}

async fn ready(State(service): Shared) -> Result<&'static str> {
    let refusal = match service.inspect(|wallet| wallet.standing()).await? {
        Standing::StandingBy => Refusal::StandingBy,
        // It takes no token, so it names no account.
        Standing::Barred(_) => return Err(Problem::new(ErrorCode::NotReady, BARRED)),
        _ if service.core.members.link.borrow().condition != Some(Condition::Saving) => {
            let message = "no member is saving: payments are kept, and wait";
            return Err(Problem::new(ErrorCode::NotReady, message));
        }
        Standing::CatchingUp => Refusal::CatchingUp,
        Standing::Current => return Ok("ok\n"),
    };
    Err(explain_refusal("", &refusal).into())
}

fn why_not_posting(standing: Standing, member: Option<Condition>) -> Option<String> {
    let why = match standing {
        Standing::Current | Standing::StandingBy => return None,
        Standing::CatchingUp if member == Some(Condition::Saving) => {
            "it is catching up with the head".into()
        }
        Standing::CatchingUp => NOT_SAVING.into(),
        Standing::Barred(bar) => explain_bar(bar),
    };
    Some(format!("the wallet posts only while it can pay: {why}"))
}

impl ServiceState {
    /// While an address has pending orders, the engine knows best what it has left.
    /// Otherwise a member does. Nothing is decided by these.
    pub(super) async fn funds(
        &self,
        addresses: &[Address],
        patience: Duration,
    ) -> Result<Vec<Funds>> {
        let deadline = Instant::now() + patience;
        if !patience.is_zero() {
            let _ = timeout(patience / 2, self.refresh_funds(addresses)).await;
        }
        let wanted = addresses.to_vec();
        let look =
            move |it: &mut Wallet| Vec::from_iter(wanted.into_iter().map(|of| (of, it.funds(of))));
        let known = self.inspect(look).await?;
        let has_ended = self.core.members.verifier.settled().is_some();
        let complete = |(address, mut funds): (Address, Funds)| async move {
            // The engine's listing may be a stayer's, of a later life.
            funds.available.take_if(|_| has_ended);
            if patience.is_zero() || (funds.pending > 0 && funds.available.is_some()) {
                return funds;
            }
            let asking = self.said_balance(address, Asset::COIN);
            let said = timeout_at(deadline, asking).await.ok().and_then(|it| it.ok());
            said.map_or(funds, |it| Funds {
                available: Some(u128::from(it.amount) + u128::from(it.returned.unwrap_or(0))),
                free_entries: it.entries as usize,
                ..funds
            })
        };
        Ok(stream::iter(known).map(complete).buffered(BALANCES_AT_ONCE).collect().await)
    }

    /// The engine does not hear what others pay in or spend, so it lists those addresses again.
    async fn refresh_funds(&self, addresses: &[Address]) -> Result<()> {
        let (mut stale, listing) =
            (addresses.to_vec(), self.inspect(|it| it.next_listing()).await?);
        loop {
            let refresh = move |it: &mut Wallet| {
                stale.retain(|of| it.funds(*of).pending > 0 && !it.refresh_funds(*of, listing));
                stale
            };
            stale = self.inspect(refresh).await?;
            if stale.is_empty() {
                return Ok(());
            }
            sleep(REFRESH_PAUSE).await;
        }
    }

    pub(super) async fn status(&self, asks_balances: bool) -> Result<Status> {
        if asks_balances && self.ledger_height().is_none() {
            let _ = timeout(BALANCE_PATIENCE, self.core.members.verifier.ask_ledger()).await;
        }
        let addresses: Vec<_> = self.accounts.values().map(|it| it.address).collect();
        let patience = BALANCE_PATIENCE * u32::from(asks_balances);
        let book_snapshot = async {
            if asks_balances {
                self.read_book(patience).await?;
            }
            self.inspect(|wallet| wallet.book_snapshot()).await
        };
        let (funds, assets, book_snapshot) = tokio::join!(
            self.funds(&addresses, patience),
            self.other_assets(&addresses, patience),
            book_snapshot
        );
        let funds = funds?.into_iter().zip(assets);
        let look = move |it: &mut Wallet| {
            let of = |address| {
                (
                    address,
                    it.record(address),
                    it.formers(address).unwrap_or_default(),
                    it.unlisted_formers(address),
                )
            };
            let accounts = Vec::from_iter(addresses.into_iter().map(of));
            (it.summary(), it.oldest_arrival_ms(), it.unread_adoptions(), accounts)
        };
        let (
            Summary { standing, book, pending, waiting, counts, gone_until_ms, .. },
            oldest_arrival_ms,
            unread_adoptions,
            accounts,
        ) = self.inspect(look).await?;
        let Counts { saved, cancelled, failed, conflicts, merges, corrected, .. } = counts;
        let corrections = (corrected > 0).then(|| {
            format!(
                "history contradicts {corrected} of an older release's endings: the log names them"
            )
        });
        let (members, link) = (&self.core.members, self.core.members.link.borrow().clone());
        let journal = if standing == Standing::Current { "current" } else { "catching_up" };
        let mut postings = self.delivered.postings.all();
        postings.retain(|_, _| standing != Standing::StandingBy);
        let pause = why_not_posting(standing, link.condition);
        let webhook_errors = postings.iter().filter_map(|(name, posting)| {
            Some((name.clone(), pause.clone().or(posting.trouble.clone())?))
        });
        let feed_lags = self.feed_lags.by_account();
        let accounts = accounts.into_iter().zip(funds).map(
            |((address, record, formers, unlisted_formers), (funds, assets))| {
                let cursor = |address, part| self.delivered.get((address, part));
                let former = |(it, _): (Address, _)| Some((it.to_string(), cursor(it, Part::Own)?));
                let posting = self.name_of(address).and_then(|name| postings.get(name));
                Account {
                    address,
                    head_address: address.named(members.head),
                    available: funds.available,
                    assets,
                    key: record.map_or(address.account, |it| it.key),
                    sub_accounts: self.sub_accounts.count(address),
                    free_entries: funds.available.map(|_| funds.free_entries),
                    queued: funds.queued,
                    journal,
                    feed_lag_ms: feed_lags.get(&address).copied(),
                    webhook_lag_ms: posting.map(|it| it.lag_ms()),
                    webhook_batch_size: posting.and_then(|it| it.batch_size),
                    webhook_cursor: cursor(address, Part::Own),
                    sub_accounts_cursor: cursor(address, Part::SubAccounts),
                    former_cursors: formers.into_iter().filter_map(former).collect(),
                    unlisted_formers,
                }
            },
        );
        Ok(Status {
            head: members.head,
            role: match standing {
                Standing::CatchingUp => "catching_up",
                Standing::Current => "paying",
                Standing::StandingBy => "standby",
                Standing::Barred(_) => "replaced",
            },
            instance: self.instance.clone(),
            journal_id: self.instance.clone(),
            term: self.term.load(Relaxed),
            book,
            book_snapshot: book_snapshot?,
            // Expiry goes by final blocks.
            ledger_height: self.ledger_height().map(|tip| tip.saturating_sub(FINALITY_BLOCKS)),
            member: link.member.map(|index| members.client(index).url()),
            condition: link.condition,
            pending,
            waiting,
            oldest_pending_ms: oldest_arrival_ms.map(|it| Time::now().0.saturating_sub(it)),
            waits: self.waits.lock().clone(),
            saved,
            cancelled,
            failed,
            conflicts: conflicts + members.verifier.plain_spends(),
            merges,
            history_gone_until: gone_until_ms.map(Time),
            unread_adoptions,
            webhook_errors: webhook_errors.collect(),
            webhook_places: self.delivered.places(),
            journal_damage: self.damage.iter().cloned().chain(corrections).collect(),
            accounts: self.accounts.keys().cloned().zip(accounts).collect(),
        })
    }
}
