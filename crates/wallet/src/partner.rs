//! Two wallets that stand by for each other. A wrong guess about whether the partner is paying
//! costs only a sweep.

mod turn;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use headwater_client::api::{Condition, MAX_LIMIT};
use headwater_format::{Address, HeadId};
use headwater_http::retry::Retry;
use headwater_wallet_engine::{
    Action, Event, IdHash, Order, Place, Request, Standing, Task, Unpaid,
};
use reqwest::Method;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;
use tokio::time::{Instant, sleep};
use tracing::{error, warn};

use crate::state::ServiceState;
use crate::{RemoteWallet, Time};
use turn::{PATIENCE, Partner, Turn};

const INTERVAL: Duration = Duration::from_millis(250);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// By then a wallet with work has tried its other members, if it has any.
const LONGEST_IDLE_TURN: Duration = Duration::from_secs(30);

#[derive(Deserialize)]
struct Status {
    head: HeadId,
    role: String,
    #[serde(default)]
    instance: String,
    /// None if it has no member.
    condition: Option<Condition>,
    pending: usize,
    saved: u64,
    cancelled: u64,
    failed: u64,
    accounts: BTreeMap<String, Account>,
}

#[derive(Deserialize)]
struct Account {
    address: Address,
    webhook_cursor: Option<String>,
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
        let has_work = own == Condition::Saving && (self.pending > 0 || self.role != "paying");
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
    let asking = partner.request(Method::GET, "/v1/status").timeout(STATUS_TIMEOUT);
    let status: Status = partner.send(asking).await?;
    ensure!(status.head == head, "it is in another head, {}", status.head);
    Ok(status)
}

/// `listed` has the addresses whose ids this wallet reads. Ends when the core does.
pub async fn stand_by(service: &ServiceState, listed: &[Address]) -> Option<()> {
    let mut turn = Turn::new();
    let (mut complaint, mut unlisted, mut idle) = (String::new(), BTreeSet::new(), Idle::default());
    loop {
        sleep(INTERVAL).await;
        let (standing, is_settled) =
            service.core.inspect(|wallet| (wallet.standing(), wallet.is_settled())).await?;
        let condition = service.core.members.link.borrow().condition;
        let (Standing::StandingBy { .. }, Some(condition)) = (standing, condition) else {
            turn.put_off();
            idle = Idle::default();
            continue;
        };
        let partner = service.partner()?;
        let status = status_of(&partner, service.core.members.head).await;
        for (name, Account { address, webhook_cursor, former_cursors }) in
            status.iter().filter(|it| it.has_turn()).flat_map(|it| &it.accounts)
        {
            if !listed.contains(address) && unlisted.insert(*address) {
                let address = *address;
                service.accounts.get(name).inspect(|it| _ = it.at_partner.set(address));
                service.core.inspect(move |it| it.note_partners_account(address)).await?;
                // It is answered after the next poll, so no restart that the log leads to forgets this.
                service.core.inspect(|_| ()).await?;
                error!(%address, "will not take over, as it could pay the partner's ids again: list this account of the partner's, and restart");
            }
            webhook_cursor.iter().for_each(|it| service.delivered.set(*address, it.clone()));
            former_cursors
                .iter()
                .for_each(|(former, it)| service.delivered.set(*former, it.clone()));
        }
        service.awaits_partner.store(false, SeqCst);
        let goes_first = status.as_ref().is_ok_and(|it| {
            !is_settled
                && !it.has_turn()
                && it.condition.is_some()
                && it.instance < service.instance
        });
        let seen = if goes_first { Partner::GoesFirst } else { Partner::NotPaying };
        let paying = status.and_then(|status| {
            // No memo tells of the ids that fail then, so each wallet ends its own.
            ensure!(!is_settled, "the head has settled");
            status.require_paying(condition, &mut idle).map(|()| status)
        });
        match paying {
            Ok(status) => {
                let handed = hand_over(service, &partner, &status).await;
                let why = handed.err().map(|error| format!("{error:#}"));
                if let Some(why) = why.filter(|why| *why != complaint) {
                    warn!(why, "the partner does not take a pending order");
                    complaint = why;
                }
                turn.has_come(Partner::Paying);
            }
            Err(why) if unlisted.is_empty() && turn.has_come(seen) => {
                warn!(why = format!("{why:#}"), "taking over, as the partner is not paying");
                service.core.tell(Event::TakeOver).await;
            }
            Err(_) => {}
        }
    }
}

/// Gets the text of each id that the partner has ended, as history has only its hash. Ends when
/// the core does.
pub async fn learn_ids(service: &ServiceState) -> Option<()> {
    let (mut first, mut retry) = (Place::FIRST, Retry::new("the partner's list", PATIENCE));
    loop {
        let page = service.core.inspect(move |wallet| wallet.list(first, MAX_LIMIT)).await?.ok()?;
        let unnamed: Vec<_> =
            page.iter().filter(|(_, id, _)| id.is_none()).map(|it| it.0).collect();
        if let Some((oldest, newest)) = unnamed.first().zip(unnamed.last()) {
            let ids = service.partner()?.ids(oldest.snapshot..=newest.snapshot).await;
            let Some(mut ids) = retry.check(ids).await else { continue };
            let wanted: BTreeSet<_> = unnamed.iter().map(|place| place.key).collect();
            ids.retain(|id| wanted.contains(&IdHash::of(id)));
            let look = |id| Request { id, action: Action::Look, created_at_ms: None };
            service.core.request(ids.into_iter().map(look).collect()).await?;
        }
        first = page.last().map_or(first, |(last, ..)| last.next());
        if page.len() < MAX_LIMIT {
            sleep(INTERVAL).await;
        }
    }
}

/// Sends on what this wallet took before it was replaced. Each stays here until history shows its end.
async fn hand_over(service: &ServiceState, partner: &RemoteWallet, status: &Status) -> Result<()> {
    let pending =
        service.core.inspect(|wallet| wallet.open_tasks(MAX_LIMIT)).await.context("stopping")?;
    let mut outcome = Ok(());
    for Task { id, order, created_at_ms, verdict, .. } in pending {
        let created_at = created_at_ms.map(Time);
        let account = order.as_ref().and_then(|order| service.name_of(order.from));
        // The partner may have a newer key.
        let present = account.and_then(|name| status.accounts.get(name)).map(|it| it.address);
        let order = order.filter(|order| !present.is_some_and(|it| order.pays_replaced_owner(it)));
        let request = match order.filter(|_| verdict != Some(Unpaid::Cancelled)) {
            Some(Order { output, .. }) => {
                let path = if output.to_main_ledger { "/v1/withdrawals" } else { "/v1/payments" };
                partner.request(Method::POST, path).json(&json!({
                    "id": id,
                    "account": account,
                    "to": output.address.named(status.head),
                    "amount": output.amount.to_string(),
                    "reference": String::from_utf8_lossy(&output.reference),
                    "created_at": created_at,
                }))
            }
            None => {
                let request = partner.request(Method::POST, &format!("/v1/payments/{id}/cancel"));
                request.query(&[("created_at", created_at)])
            }
        };
        let sent = partner
            .send::<IgnoredAny>(request.query(&[("wait_ms", 0)]).timeout(STATUS_TIMEOUT))
            .await;
        let is_silent = sent.as_ref().is_err_and(|error| error.is::<reqwest::Error>());
        outcome = outcome.and(sent.map(drop).context(id));
        if is_silent {
            break;
        }
    }
    outcome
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
            condition: Some(Condition::Saving),
            pending: 1,
            saved: 0,
            cancelled: 0,
            failed: 0,
            accounts: BTreeMap::new(),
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
    }
}
