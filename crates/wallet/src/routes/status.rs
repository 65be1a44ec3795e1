//! How the wallet stands.

use std::collections::BTreeMap;

use axum::{Json, extract::State, routing::get};
use headwater_client::api::{Condition, ErrorCode};
use headwater_format::{Address, HeadAddress, HeadId};
use headwater_http::problem::{Problem, Result};
use headwater_wallet_engine::{AccountSummary, Counts, Refusal, Standing, Summary};
use serde::Serialize;
use serde_with::{DisplayFromStr, serde_as};

use super::{Routes, ServiceState, Shared};
use crate::{Time, explain_refusal, incoming};

#[derive(Serialize)]
pub struct Status {
    pub head: HeadId,
    pub role: &'static str,
    pub instance: String,
    pub member: Option<String>,
    pub condition: Option<Condition>,
    pub pending: usize,
    pub saved: u64,
    pub cancelled: u64,
    pub failed: u64,
    pub conflicts: u64,
    pub merges: u64,
    pub history_gone_until: Option<Time>,
    pub journal_damage: Vec<String>,
    pub accounts: BTreeMap<String, Account>,
}

#[serde_as]
#[derive(Serialize)]
pub struct Account {
    pub address: Address,
    pub head_address: HeadAddress,
    #[serde_as(as = "DisplayFromStr")]
    pub available: u128,
    pub free_entries: usize,
    pub queued: usize,
    pub journal: &'static str,
    pub webhook_cursor: Option<String>,
    pub former_cursors: BTreeMap<String, String>,
}

pub fn open_routes() -> Routes {
    let health = async |State(service): Shared| service.inspect(|_| "ok\n").await;
    Routes::new().route("/healthz", get(health)).route("/readyz", get(ready))
}

pub fn routes() -> Routes {
    Routes::new()
        .route("/v1/status", get(async |State(service): Shared| service.status().await.map(Json)))
}

async fn ready(State(service): Shared) -> Result<&'static str> {
    let refusal = match service.inspect(|wallet| wallet.standing()).await? {
        Standing::StandingBy { .. } => Refusal::StandingBy,
        _ if service.core.members.link.borrow().condition != Some(Condition::Saving) => {
            let message = "no member is saving: payments are kept, and wait";
            return Err(Problem::new(ErrorCode::NotReady, message));
        }
        Standing::CatchingUp => Refusal::CatchingUp,
        Standing::Current => return Ok("ok\n"),
    };
    Err(explain_refusal("", &refusal).into())
}

impl ServiceState {
    pub(super) async fn status(&self) -> Result<Status> {
        let Summary { standing, pending, counts, gone_until_ms, accounts, .. } =
            self.inspect(|wallet| wallet.summary()).await?;
        let Counts { saved, cancelled, failed, conflicts, merges, corrected, .. } = counts;
        let corrections = (corrected > 0).then(|| {
            format!(
                "history contradicts {corrected} of an older release's endings: the log names them"
            )
        });
        let (members, link) = (&self.core.members, self.core.members.link.borrow().clone());
        let journal = if standing == Standing::Current { "current" } else { "catching_up" };
        let account = |((name, account), summary): ((&String, &incoming::Account), _)| {
            let (address, formers) = (account.address, account.formers.iter());
            let former_cursors =
                formers.filter_map(|it| Some((it.to_string(), self.delivered.get(*it)?))).collect();
            let (head_address, webhook_cursor) =
                (address.named(members.head), self.delivered.get(address));
            let AccountSummary { available, free_entries, queued } = summary;
            (
                name.clone(),
                Account {
                    address,
                    head_address,
                    available,
                    free_entries,
                    queued,
                    journal,
                    webhook_cursor,
                    former_cursors,
                },
            )
        };
        Ok(Status {
            head: members.head,
            role: match standing {
                Standing::CatchingUp => "catching_up",
                Standing::Current => "paying",
                Standing::StandingBy { was_replaced: false } => "standby",
                Standing::StandingBy { was_replaced: true } => "replaced",
            },
            instance: self.instance.clone(),
            member: link.member.map(|index| members.client(index).url()),
            condition: link.condition,
            pending,
            saved,
            cancelled,
            failed,
            conflicts,
            merges,
            history_gone_until: gone_until_ms.map(Time),
            journal_damage: self.damage.iter().cloned().chain(corrections).collect(),
            accounts: self.accounts.iter().zip(accounts).map(account).collect(),
        })
    }
}
