//! Two wallets that stand by for each other. A wrong guess about whether the partner is paying
//! costs only time.

mod hand_over;
mod pending;
mod senders;
mod turn;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use headwater_book::{Ending, Event, IdHash, Place, Report, Standing, State, Unpaid};
use headwater_client::api::{Condition, MAX_LIMIT};
use headwater_format::{Address, HeadId};
use headwater_http::retry::Retry;
use reqwest::Method;
use serde::Deserialize;
use serde_json::json;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use tracing::{error, info, warn};

use crate::RemoteWallet;
use crate::core::Wallet;
use crate::incoming::Part;
use crate::state::ServiceState;
use crate::sub_accounts::Change;
use hand_over::HandOver;
pub use pending::pending_at;
use turn::{PATIENCE, Partner, Turn};

const INTERVAL: Duration = Duration::from_millis(250);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// A full page of sub-accounts needs 20 s at 1 Mbit/s.
const PAGE_TIMEOUT: Duration = Duration::from_secs(30);
/// By then a wallet with work has tried its other members, if it has any.
const LONGEST_IDLE_TURN: Duration = Duration::from_secs(30);

#[derive(Deserialize)]
struct Status {
    head: HeadId,
    role: String,
    #[serde(default)]
    instance: String,
    #[serde(default)]
    term: u64,
    book: Option<Address>,
    /// None if it has no member.
    condition: Option<Condition>,
    pending: usize,
    #[serde(default)]
    waiting: usize,
    saved: u64,
    cancelled: u64,
    failed: u64,
    accounts: BTreeMap<String, Account>,
    #[serde(default)]
    webhook_places: BTreeMap<String, String>,
}

#[derive(Deserialize)]
struct Account {
    address: Address,
    webhook_cursor: Option<String>,
    sub_accounts_cursor: Option<String>,
    #[serde(default)]
    former_cursors: BTreeMap<Address, String>,
}

/// Since when the partner has had work, and has ended none.
#[derive(Default)]
struct Idle(Option<(u64, Instant)>);

impl Status {
    fn has_turn(&self) -> bool {
        self.role == "paying" || self.role == "catching_up"
    }

    /// Fails unless the partner does as well as this wallet could, whose member's condition is `own`.
    fn require_paying(&self, own: Condition, idle: &mut Idle) -> Result<()> {
        ensure!(self.has_turn(), "it is {}", self.role);
        let condition = self.condition.context("it has no member")?;
        let has_work =
            own == Condition::Saving && (self.pending > self.waiting || self.role != "paying");
        let ended = self.saved + self.cancelled + self.failed;
        let since = idle.0.filter(|it| it.0 == ended).map_or(Instant::now(), |it| it.1);
        idle.0 = has_work.then_some((ended, since));
        if own == Condition::Saving {
            ensure!(condition == Condition::Saving, "its member's condition is {condition:?}");
            ensure!(since.elapsed() < LONGEST_IDLE_TURN, "no payment has ended there for a while");
        }
        Ok(())
    }
}

async fn status_of(partner: &RemoteWallet, head: HeadId) -> Result<Status> {
    let asking = partner.request(Method::GET, "/v1/status?balances=false").timeout(STATUS_TIMEOUT);
    let status: Status = partner.send(asking).await?;
    ensure!(status.head == head, "it is in another head, {}", status.head);
    Ok(status)
}

/// Ends when the core does.
pub async fn run(service: &Arc<ServiceState>) {
    tokio::select! {
        _ = take_turns(service) => {}
        _ = learn_ids(service) => {}
        _ = senders::learn(service) => {}
        _ = learn_sub_accounts(service) => {}
    }
}

async fn take_turns(service: &ServiceState) -> Option<()> {
    let (mut turn, mut idle, mut complaint) = (Turn::new(), Idle::default(), String::new());
    let (mut has_turn, mut partners_term, mut partners_book) = (false, 0, None);
    let (mut had_other_book, mut hand_over) = (false, HandOver::default());
    loop {
        sleep(INTERVAL).await;
        let partner = service.partner()?;
        let status = status_of(&partner, service.core.members.head).await;
        let (own, is_settled) = service.core.inspect(|it| (it.summary(), it.is_settled())).await?;
        let condition = service.core.members.link.borrow().condition;
        if let Ok(status) = &status {
            partners_term = status.term;
            partners_book = if status.role == "paying" { status.book } else { partners_book };
            if status.has_turn() && !has_turn {
                follow_posts(service, status);
            }
        }
        let has_other_book = own.book.zip(partners_book).is_some_and(|(own, other)| own != other);
        if !std::mem::replace(&mut had_other_book, has_other_book) && has_other_book {
            error!(
                "will not take over, as the partner has another book: list the same accounts in both"
            );
        }
        let goes_first = status.as_ref().is_ok_and(|it| {
            it.role == "standby" && it.condition.is_some() && it.instance < service.instance
        });
        let paying = status.and_then(|status| {
            // No link tells of the ids that fail then, so each wallet ends its own.
            ensure!(!is_settled, "the head has settled");
            ensure!(!has_other_book, "it has another book");
            let could_pay =
                condition == Some(Condition::Saving) && own.standing == Standing::StandingBy;
            ensure!(!(could_pay && hand_over.is_in_vain()), "it keeps refusing a pending order");
            status
                .require_paying(condition.unwrap_or(Condition::Stalled), &mut idle)
                .map(|()| status)
        });
        match paying {
            Ok(status) if has_turn => {
                if (status.term, &service.instance) > (service.term.load(Relaxed), &status.instance)
                {
                    info!("standing by, as the partner has taken over");
                    service.core.tell(Event::StandBy).await;
                    has_turn = false;
                }
                turn.put_off();
            }
            Ok(status) => {
                let handed =
                    hand_over.go_on(service, &partner, status.instance, own.gone_until_ms).await;
                let why = handed.err().map(|error| format!("{error:#}"));
                if let Some(why) = why.filter(|why| *why != complaint) {
                    warn!(why, "the partner does not take a pending order");
                    complaint = why;
                }
                turn.has_come(Partner::Paying);
            }
            Err(_) if has_turn || has_other_book || condition.is_none() => turn.put_off(),
            Err(_) if matches!(own.standing, Standing::Barred(_)) => turn.put_off(),
            Err(why) => {
                if turn.has_come(if goes_first { Partner::GoesFirst } else { Partner::NotPaying }) {
                    warn!(why = format!("{why:#}"), "taking over, as the partner is not paying");
                    service.term.store(
                        service.term.load(Relaxed).max(partners_term).saturating_add(1),
                        Relaxed,
                    );
                    service.core.tell(Event::TakeOver).await;
                    (has_turn, idle, hand_over) = (true, Idle::default(), HandOver::default());
                }
            }
        }
    }
}

/// So that a take-over posts little again.
fn follow_posts(service: &ServiceState, status: &Status) {
    service.delivered.follow(&status.webhook_places);
    for Account { address, webhook_cursor, sub_accounts_cursor, former_cursors } in
        status.accounts.values()
    {
        let formers = former_cursors.iter().map(|(former, it)| ((*former, Part::Own), it));
        let own = webhook_cursor.iter().map(|it| ((*address, Part::Own), it));
        let subs = sub_accounts_cursor.iter().map(|it| ((*address, Part::SubAccounts), it));
        formers
            .chain(own)
            .chain(subs)
            .for_each(|(stream, it)| service.delivered.set(stream, it.clone()));
    }
}

async fn learn_sub_accounts(service: &Arc<ServiceState>) -> Option<()> {
    #[derive(Deserialize)]
    struct Changes {
        instance: String,
        count: usize,
        changes: Vec<Change>,
    }
    let (mut had, mut retry) =
        (json!({ "instance": "", "count": 0 }), Retry::new("the partner's sub-accounts", PATIENCE));
    let mut patience = PATIENCE;
    loop {
        let partner = service.partner()?;
        let learning = async {
            let asking = partner.request(Method::GET, "/v1/sub-account-changes").query(&had);
            let Changes { instance, count, changes } =
                partner.send(asking.timeout(patience)).await?;
            let (joining, is_last) = (service.clone(), changes.is_empty());
            let dropped = Vec::from_iter(changes.iter().flat_map(Change::dropped));
            spawn_blocking(move || joining.sub_accounts.join(changes)).await??;
            let tokens =
                dropped.into_iter().filter_map(|it| service.sub_accounts.dropped_token(it));
            let tokens = Vec::from_iter(tokens);
            if !tokens.is_empty() {
                let drop_all =
                    |it: &mut Wallet| tokens.into_iter().for_each(|token| it.drop_token(token));
                service.core.inspect(drop_all).await;
            }
            anyhow::Ok((json!({ "instance": instance, "count": count }), is_last))
        };
        let Some((next, is_last)) = retry.check(learning.await).await else {
            // A long wait on a dead link would delay the news once it is back.
            let is_only_slow = status_of(&partner, service.core.members.head).await.is_ok();
            patience = if is_only_slow { PAGE_TIMEOUT } else { PATIENCE };
            continue;
        };
        had = next;
        if is_last {
            patience = PATIENCE;
            sleep(INTERVAL).await;
        }
    }
}

/// It may be an ending that the partner can confirm.
pub fn is_stopped(report: &Report) -> bool {
    matches!(report.state, State::Ended { ending: Ending::Unpaid(Unpaid::Stopped), .. })
}

/// Gets the text of each id that the partner has ended, as the book has only its hash. That also
/// confirms the ending, for which this wallet might otherwise need a date, or could only say `stopped`.
async fn learn_ids(service: &ServiceState) -> Option<()> {
    let (mut first, mut retry) = (Place::FIRST, Retry::new("the partner's list", PATIENCE));
    service.unasked.send_replace(Some(first));
    loop {
        let page = service.core.inspect(move |wallet| wallet.list(first, MAX_LIMIT)).await?.ok()?;
        let unsure = page.iter().filter(|(_, id, report)| id.is_none() || is_stopped(report));
        let unsure = Vec::from_iter(unsure.map(|it| it.0));
        if let Some((oldest, newest)) = unsure.first().zip(unsure.last()) {
            let ids = service.partner()?.ended(oldest.snapshot..=newest.snapshot).await;
            service.unasked.send_replace(ids.is_ok().then_some(first));
            let Some(mut ids) = retry.check(ids).await else { continue };
            let wanted: BTreeSet<_> = unsure.iter().map(|place| place.key).collect();
            ids.retain(|it| it.id.as_ref().is_some_and(|id| wanted.contains(&IdHash::of(id))));
            let learn = move |wallet: &mut Wallet| {
                let mut named = ids.iter().filter_map(|it| Some((it.id.as_ref()?, it)));
                named.try_for_each(|(id, it)| {
                    wallet.learn_from_partner(id, |ending| it.tells(ending))
                })?;
                std::io::Result::Ok(wallet.knows_all())
            };
            // A wallet can list its ids before it has read enough to learn anything of them.
            if !service.core.inspect(learn).await?.ok()? {
                sleep(INTERVAL).await;
                continue;
            }
        }
        first = page.last().map_or(first, |(last, ..)| last.next());
        service.unasked.send_replace(Some(first));
        if page.len() < MAX_LIMIT {
            sleep(INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_partner_that_has_work_and_ends_none_is_not_paying_while_the_head_saves() {
        let mut status = Status {
            head: HeadId([1; 32]),
            role: "paying".into(),
            instance: String::new(),
            term: 0,
            book: None,
            condition: Some(Condition::Saving),
            pending: 1,
            waiting: 0,
            saved: 0,
            cancelled: 0,
            failed: 0,
            accounts: BTreeMap::new(),
            webhook_places: BTreeMap::new(),
        };
        let (mut idle, mut verdicts) = (Idle::default(), Vec::new());
        for (saved, own) in [
            (0, Condition::Saving),
            (1, Condition::Saving),
            (1, Condition::Saving),
            (1, Condition::Stalled),
        ] {
            status.saved = saved;
            verdicts.push(status.require_paying(own, &mut idle).is_ok());
            sleep(LONGEST_IDLE_TURN).await;
        }
        assert_eq!(verdicts, [true, true, false, true]);

        status.waiting = status.pending;
        for _ in 0..3 {
            assert!(status.require_paying(Condition::Saving, &mut idle).is_ok());
            sleep(LONGEST_IDLE_TURN).await;
        }
    }
}
