//! Two wallets that stand by for each other. A wrong guess about whether the partner is paying
//! costs only a sweep.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result};
use headwater_client::api::MAX_LIMIT;
use headwater_format::Address;
use headwater_http::retry::{Retry, jittered};
use headwater_wallet_engine::{Action, Event, IdHash, Place, Request, Standing, Task, Unpaid};
use reqwest::Method;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;
use tokio::time::{Instant, sleep};
use tracing::{error, warn};

use crate::state::ServiceState;
use crate::{RemoteWallet, Time};

const INTERVAL: Duration = Duration::from_millis(250);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// Jittered, so that two that start together do not both take over.
const PATIENCE: Duration = Duration::from_secs(3);
const LONGEST_PATIENCE: Duration = Duration::from_secs(300);

#[derive(Deserialize)]
struct Status {
    role: String,
    member: Option<String>,
    accounts: BTreeMap<String, Account>,
}

#[derive(Deserialize)]
struct Account {
    address: Address,
    webhook_cursor: Option<String>,
}

/// `listed` has the addresses whose ids this wallet reads. Ends when the core does.
pub async fn stand_by(
    service: &ServiceState,
    partner: &RemoteWallet,
    listed: &[Address],
) -> Option<()> {
    let (mut patience, mut due) = (PATIENCE, Instant::now() + jittered(PATIENCE));
    let (mut complaint, mut unlisted) = (String::new(), None);
    loop {
        let standing = service.core.inspect(|wallet| wallet.standing()).await?;
        let has_member = service.core.members.link.borrow().member.is_some();
        if !matches!(standing, Standing::StandingBy { .. }) || !has_member {
            due = Instant::now() + jittered(patience);
        } else {
            let asking = partner.request(Method::GET, "/v1/status").timeout(STATUS_TIMEOUT);
            match partner.send::<Status>(asking).await {
                Ok(Status { role, member: Some(_), accounts })
                    if role == "paying" || role == "catching_up" =>
                {
                    for Account { address, webhook_cursor } in accounts.into_values() {
                        if !listed.contains(&address) && unlisted.replace(address).is_none() {
                            error!(%address, "will not take over, as it could pay the partner's ids again: list this account of the partner's, and restart");
                        }
                        webhook_cursor
                            .into_iter()
                            .for_each(|it| service.delivered.set(address, it));
                    }
                    let why =
                        hand_over(service, partner).await.err().map(|error| format!("{error:#}"));
                    if let Some(why) = why.filter(|why| *why != complaint) {
                        warn!(why, "the partner does not take a pending order");
                        complaint = why;
                    }
                    (patience, due) = (PATIENCE, Instant::now() + jittered(PATIENCE));
                }
                status if Instant::now() >= due && unlisted.is_none() => {
                    let why = status.map_or_else(
                        |error| format!("{error:#}"),
                        |it| format!("it is {}", it.role),
                    );
                    warn!(why, "taking over, as the partner is not paying");
                    service.core.tell(Event::TakeOver).await;
                    // Two that reach the head but not each other would take turns for ever.
                    patience = LONGEST_PATIENCE.min(patience * 2);
                }
                _ => {}
            }
        }
        sleep(INTERVAL).await;
    }
}

/// Gets the text of each id that the partner has ended, as history has only its hash. Ends when
/// the core does.
pub async fn learn_ids(service: &ServiceState, partner: &RemoteWallet) -> Option<()> {
    let (mut first, mut retry) = (Place::FIRST, Retry::new("the partner's list", PATIENCE));
    loop {
        let page = service.core.inspect(move |wallet| wallet.list(first, MAX_LIMIT)).await?.ok()?;
        let unnamed: Vec<_> =
            page.iter().filter(|(_, id, _)| id.is_none()).map(|it| it.0).collect();
        if let Some((oldest, newest)) = unnamed.first().zip(unnamed.last()) {
            let ids = partner.ids(oldest.snapshot..=newest.snapshot).await;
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
async fn hand_over(service: &ServiceState, partner: &RemoteWallet) -> Result<()> {
    let pending =
        service.core.inspect(|wallet| wallet.open_tasks(MAX_LIMIT)).await.context("stopping")?;
    let mut outcome = Ok(());
    for Task { id, order, created_at_ms, verdict, .. } in pending {
        let created_at = created_at_ms.map(Time);
        let request = match order.filter(|_| verdict != Some(Unpaid::Cancelled)) {
            Some(order) => {
                let (account, output) = (service.name_of(order.from), order.output);
                let path = if output.to_main_ledger { "/v1/withdrawals" } else { "/v1/payments" };
                partner.request(Method::POST, path).json(&json!({
                    "id": id,
                    "account": account,
                    "to": output.address,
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
