//! Learning with which tokens the partner has had this wallet's pending orders. A caller that changes
//! its token sends its orders again to only one of the two.

use std::collections::BTreeMap;

use anyhow::Result;
use headwater_book::{IdHash, Sender, Task};
use headwater_client::api::{ApiError, ErrorCode};
use headwater_format::Hash;
use reqwest::Method;
use serde::Deserialize;
use serde_json::json;
use tokio::time::sleep;

use super::{INTERVAL, PATIENCE};
use crate::core::Wallet;
use crate::state::ServiceState;
use crate::{RemoteWallet, callers};

/// Ends when the core does.
pub async fn learn(service: &ServiceState) -> Option<()> {
    loop {
        sleep(INTERVAL).await;
        let look = |wallet: &mut Wallet| {
            let held = wallet.held_orders();
            // A standby asks ahead, as its partner may be gone by the time that it takes over.
            let tasks = match wallet.stands_by() {
                true => wallet.open_tasks(usize::MAX),
                false => held.iter().filter_map(|key| wallet.open_task(*key)).collect(),
            };
            (held, tasks, wallet.stands_by())
        };
        let (held, mut tasks, stands_by) = service.core.inspect(look).await?;
        tasks.retain(|task| task.verdict.is_none() && !task.senders.is_empty());
        let mut has_answered = true;
        for tasks in tasks.chunks(callers::MAX_ASKED) {
            match ask(service, &service.partner()?, tasks).await {
                Ok(found) => {
                    let add = move |wallet: &mut Wallet| {
                        found.iter().for_each(|(key, senders)| wallet.add_senders(*key, senders))
                    };
                    service.core.inspect(add).await?
                }
                Err(error) => {
                    // Release 0.8.0 keeps no tokens with its orders.
                    let code = error.downcast_ref::<ApiError>().map(|it| it.code);
                    has_answered = code == Some(ErrorCode::NotFound);
                    break;
                }
            }
        }
        // The wallet that pays must end its orders with no partner too.
        if !held.is_empty() && (has_answered || !stands_by) {
            let cancel = move |it: &mut Wallet| held.iter().for_each(|key| it.cancel_if_held(*key));
            service.core.inspect(cancel).await?;
        }
    }
}

async fn ask(
    service: &ServiceState,
    partner: &RemoteWallet,
    tasks: &[Task],
) -> Result<Vec<(IdHash, Vec<Sender>)>> {
    #[derive(Deserialize)]
    struct Reply {
        tokens: BTreeMap<String, Vec<Hash>>,
    }
    let orders = BTreeMap::from_iter(tasks.iter().map(|task| (&task.id, callers::digest(task))));
    let asking = partner.request(Method::POST, callers::PATH).json(&json!({ "orders": orders }));
    let Reply { tokens } = partner.send(asking.timeout(PATIENCE)).await?;
    let listed = service.access.tokens_in_file().into_iter().map(|token| token.to_bytes());
    let listed = BTreeMap::from_iter(listed.map(|token| (callers::alias(token), token)));
    let senders = |task: &Task| {
        let sender = |alias: &Hash| match listed.get(alias) {
            Some(token) => Sender::listed(*token),
            None => {
                let mut known = task.senders.iter().map(|sender| sender.token);
                let token = known.find(|token| callers::alias(*token) == *alias).unwrap_or(alias.0);
                Sender { token, judged_by: None }
            }
        };
        Some((task.key, tokens.get(&task.id)?.iter().map(sender).collect()))
    };
    Ok(tasks.iter().filter_map(senders).collect())
}
