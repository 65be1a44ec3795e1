//! Learning with which tokens the partner has had this wallet's pending orders. A caller that changes
//! its token sends its orders again to only one of the two.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use headwater_book::{IdHash, Sender, Task};
use headwater_format::Hash;
use reqwest::Method;
use serde::Deserialize;
use serde_json::json;
use tokio::time::sleep;
use tracing::info;

use super::{INTERVAL, PATIENCE};
use crate::core::Wallet;
use crate::state::ServiceState;
use crate::{RemoteWallet, callers};

/// What the partner says of an order that it has too.
enum Word {
    /// It has the order with these tokens, of which this wallet's file is the judge.
    Tokens(Vec<Sender>),
    /// One of these is only in its own file.
    Vouched(Vec<Sender>),
    Cancelled,
}

/// Ends when the core does.
pub async fn learn(service: &ServiceState) -> Option<()> {
    loop {
        sleep(INTERVAL).await;
        let look = |wallet: &mut Wallet| {
            let (held, unconfirmed) = (wallet.held_orders(), wallet.take_unconfirmed_orders());
            // A standby asks ahead, as its partner may be gone by the time that it takes over.
            let tasks = match wallet.stands_by() {
                true => wallet.open_tasks(usize::MAX),
                false => {
                    held.union(&unconfirmed).filter_map(|key| wallet.open_task(*key)).collect()
                }
            };
            (held, unconfirmed, tasks, wallet.stands_by())
        };
        let (mut held, unconfirmed, mut tasks, stands_by) = service.core.inspect(look).await?;
        tasks.retain(|task| task.verdict.is_none() && !task.senders.is_empty());
        let (mut has_answered, mut answered) = (true, 0);
        for tasks in tasks.chunks(callers::MAX_ASKED) {
            match ask(service, &service.partner()?, tasks).await {
                Ok(words) => {
                    answered += tasks.len();
                    let vouched = words.iter().filter(|(_, word)| matches!(word, Word::Vouched(_)));
                    vouched.for_each(|(key, _)| _ = held.remove(key));
                    service.core.inspect(move |wallet| follow(wallet, words)).await?
                }
                Err(_) => {
                    has_answered = false;
                    break;
                }
            }
        }
        if !has_answered {
            let unasked = tasks[answered..].iter().map(|task| task.key);
            let unasked = unasked.filter(|key| unconfirmed.contains(key)).collect();
            service.core.inspect(move |wallet| wallet.keep_unconfirmed(unasked)).await?;
        }
        // The wallet that pays must end its orders with no partner too.
        if !held.is_empty() && (has_answered || !stands_by) {
            let cancel = move |it: &mut Wallet| held.iter().for_each(|key| it.cancel_if_held(*key));
            service.core.inspect(cancel).await?;
        }
    }
}

fn follow(wallet: &mut Wallet, words: Vec<(IdHash, Word)>) {
    for (key, word) in words {
        match word {
            Word::Tokens(senders) => wallet.add_senders(key, &senders),
            Word::Vouched(senders) => {
                wallet.add_senders(key, &senders);
                wallet.release_if_held(key);
            }
            Word::Cancelled => wallet.cancel_with_partner(key),
        }
    }
}

async fn ask(
    service: &ServiceState,
    partner: &RemoteWallet,
    tasks: &[Task],
) -> Result<Vec<(IdHash, Word)>> {
    #[derive(Deserialize)]
    struct Reply {
        tokens: BTreeMap<String, Vec<Hash>>,
        cancelled: BTreeSet<String>,
    }
    let orders = BTreeMap::from_iter(
        tasks.iter().map(|task| (&task.id, callers::digest(task.order.as_ref()))),
    );
    let asking = partner.request(Method::POST, callers::PATH).json(&json!({ "orders": orders }));
    let Reply { tokens, cancelled } = partner.send(asking.timeout(PATIENCE)).await?;
    if !cancelled.is_empty() {
        info!(
            count = cancelled.len(),
            "the partner is cancelling orders that are pending here too"
        );
    }
    let word = |task: &Task| {
        if cancelled.contains(&task.id) {
            return Some((task.key, Word::Cancelled));
        }
        let named = tokens.get(&task.id)?;
        let senders = named.iter().map(|it| callers::of_partners_word(&service.access, task, it));
        match named.iter().any(|it| callers::is_only_partners(&service.access, task, it)) {
            true => Some((task.key, Word::Vouched(senders.collect()))),
            false => Some((task.key, Word::Tokens(senders.collect()))),
        }
    };
    Ok(tasks.iter().filter_map(word).collect())
}
