//! Sending on what this wallet took before it stood by. Each order stays here until the book shows
//! its end.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use anyhow::{Context, Result};
use headwater_book::{IdHash, Order, Rest, SeriesId, Task, Unpaid};
use headwater_client::api::{ApiError, ErrorCode};
use headwater_format::Hash;
use reqwest::{Method, RequestBuilder};
use serde::Deserialize;
use serde_json::json;
use tokio::time::Instant;

use super::{PATIENCE, STATUS_TIMEOUT};
use crate::core::Wallet;
use crate::state::ServiceState;
use crate::{RemoteWallet, Time, callers};

/// After so many, it looks again at whether the partner is paying.
const REQUESTS_AT_ONCE: usize = 1000;
const BATCH_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_BATCH: usize = 10_000;
const LONGEST_REFUSAL: Duration = Duration::from_secs(10);

/// A report, or a batch of them.
#[derive(Deserialize)]
struct Reported {
    id: Option<String>,
    status: Option<String>,
    #[serde(default)]
    payments: Vec<Reported>,
}

impl Reported {
    fn ended(&self) -> impl Iterator<Item = IdHash> {
        let all = self.payments.iter().chain([self]);
        let ended = all.filter(|it| it.status.as_ref().is_some_and(|status| status != "pending"));
        ended.filter_map(|it| it.id.as_deref().map(IdHash::of))
    }
}

/// With one run of the partner.
#[derive(Default)]
pub struct HandOver {
    instance: String,
    /// This wallet's. A new gap may hide the end of what the partner has taken.
    gone_until_ms: Option<u64>,
    /// What it has taken, each with the verdict that it had then.
    taken: HashMap<IdHash, Option<Unpaid>>,
    /// These are tried again once all others have been.
    refused: HashSet<IdHash>,
    /// Since when each of these has been sent in vain, and when it said that those had ended.
    unwelcome: HashMap<IdHash, Instant>,
    ended: HashMap<IdHash, Instant>,
    /// The last request for these got no reply, so it may have them.
    unanswered: HashSet<IdHash>,
}

impl HandOver {
    pub async fn go_on(
        &mut self,
        service: &ServiceState,
        partner: &RemoteWallet,
        instance: String,
        gone_until_ms: Option<u64>,
    ) -> Result<()> {
        if self.instance != instance || self.gone_until_ms != gone_until_ms {
            *self = Self { instance, gone_until_ms, ..Self::default() };
        }
        let pending = self.pending(service).await?;
        let (parcels, mut outcome) = (self.parcels(pending), Ok(()));
        let requests =
            parcels.into_iter().filter_map(|it| Some((request(service, partner, &it)?, it)));
        for (request, tasks) in requests.take(REQUESTS_AT_ONCE) {
            if self.has_arrived(partner, &tasks).await {
                continue;
            }
            let request = request.query(&[("wait_ms", 0)]);
            match partner.send(request).await {
                Ok(reported) => self.note_taken(&tasks, &reported),
                Err(error) if let Some(&ApiError { code, .. }) = error.downcast_ref() => {
                    let is_unwelcome = match code {
                        ErrorCode::NotReady => has_keys(service, &tasks).await,
                        // After a conflict, the other order ends the id.
                        _ => code.http_status() < 500 && code != ErrorCode::Conflict,
                    };
                    self.note_refused(&tasks, is_unwelcome);
                    outcome = outcome.and(Err(error.context(tasks[0].id.clone())));
                }
                Err(error) => {
                    self.note_lost(&tasks);
                    return Err(error.context(tasks[0].id.clone()));
                }
            }
        }
        outcome
    }

    /// A slow link can carry a batch and lose its longer reply. Sending it again would fill the link, and
    /// pass for a refusal. So it only asks about the first id that is left, for as long as that is pending.
    async fn has_arrived(&mut self, partner: &RemoteWallet, tasks: &[Task]) -> bool {
        let first = &tasks[0];
        // No look shows whether the partner has a verdict.
        let is_plain_batch = tasks.iter().all(|it| it.batch.is_some() && it.verdict.is_none());
        if !is_plain_batch || !self.unanswered.contains(&first.key) {
            return false;
        }
        let look = partner.request(Method::GET, &format!("/v1/payments/{}", first.id));
        let Ok(reported) = partner.send::<Reported>(look.timeout(STATUS_TIMEOUT)).await else {
            return false;
        };
        tasks.iter().for_each(|task| _ = self.unwelcome.remove(&task.key));
        // An ending soon shows in the book, unless a gap hides it. Only the full reply then tells of all.
        reported.ended().next().is_none() || self.gone_until_ms.is_none()
    }

    /// Whether some order can end only if this wallet pays, as when the partner lacks history or a key.
    pub fn is_in_vain(&self) -> bool {
        self.unwelcome.values().any(|since| since.elapsed() >= LONGEST_REFUSAL)
    }

    /// It first lets go of those whose end the book will never show.
    async fn pending(&self, service: &ServiceState) -> Result<Vec<Task>> {
        // By then, this wallet has read a link that had only just been saved.
        let ended = self.ended.iter().filter(|(_, since)| since.elapsed() >= PATIENCE);
        let ended = Vec::from_iter(ended.map(|(key, _)| *key));
        let look = move |wallet: &mut Wallet| {
            ended.into_iter().try_for_each(|key| wallet.note_ended_at_partner(key))?;
            let mut pending = wallet.open_tasks(usize::MAX);
            let chores = pending.extract_if(.., |it| it.id.starts_with(crate::lapses::ID_PREFIX));
            chores.for_each(|chore| wallet.leave_to_partner(chore.key));
            Ok(pending)
        };
        service.core.inspect(look).await.context("stopping")?
    }

    fn note_taken(&mut self, tasks: &[Task], reported: &Reported) {
        for task in tasks {
            self.taken.insert(task.key, task.verdict);
            self.unwelcome.remove(&task.key);
            self.unanswered.remove(&task.key);
        }
        self.ended.extend(reported.ended().map(|key| (key, Instant::now())));
    }

    fn note_refused(&mut self, tasks: &[Task], is_unwelcome: bool) {
        for task in tasks {
            self.refused.insert(task.key);
            self.unanswered.remove(&task.key);
            match is_unwelcome {
                true => _ = self.unwelcome.entry(task.key).or_insert_with(Instant::now),
                false => _ = self.unwelcome.remove(&task.key),
            }
        }
    }

    /// It keeps its place in line for a while. But a link that carries the status may never carry a batch.
    fn note_lost(&mut self, tasks: &[Task]) {
        for task in tasks {
            self.unanswered.insert(task.key);
            let since = self.unwelcome.entry(task.key).or_insert_with(Instant::now);
            self.refused.extend((since.elapsed() >= LONGEST_REFUSAL).then_some(task.key));
        }
    }

    /// What goes in each request. Batches go first, so that no other order takes their money.
    fn parcels(&mut self, mut pending: Vec<Task>) -> Vec<Vec<Task>> {
        let keys: HashSet<_> = pending.iter().map(|it| it.key).collect();
        self.taken.retain(|key, _| keys.contains(key));
        self.unwelcome.retain(|key, _| keys.contains(key));
        self.unanswered.retain(|key| keys.contains(key));
        self.ended.retain(|key, _| keys.contains(key));
        let is_callers = |id: &str| SeriesId::read(id).is_none();
        pending.retain(|it| is_callers(&it.id) && self.taken.get(&it.key) != Some(&it.verdict));
        if pending.iter().all(|it| self.refused.contains(&it.key)) {
            self.refused.clear();
        }
        let (mut batches, mut singles) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for task in pending.into_iter().filter(|it| !self.refused.contains(&it.key)) {
            match order_of(&task).and(task.batch) {
                Some(batch) => batches.entry(batch).or_default().push(task),
                None => singles.push(vec![task]),
            }
        }
        // Only a journal of 0.8.0 has a larger one, as all of its batches count as one.
        batches.values().flat_map(|it| it.chunks(MAX_BATCH)).map(Vec::from).chain(singles).collect()
    }
}

/// If not, this wallet would do no better than a partner that is not ready for them.
async fn has_keys(service: &ServiceState, tasks: &[Task]) -> bool {
    let payers = Vec::from_iter(tasks.iter().filter_map(order_of).map(|order| order.from));
    let look = move |wallet: &mut Wallet| {
        payers.iter().all(|from| wallet.bar_of(wallet.present(*from)).is_none())
    };
    service.core.inspect(look).await == Some(true)
}

/// None if the partner is to cancel its id.
fn order_of(task: &Task) -> Option<&Order> {
    let is_barred =
        matches!(task.verdict, Some(Unpaid::Cancelled | Unpaid::Stopped | Unpaid::Settled));
    task.order.as_ref().filter(|_| !is_barred)
}

/// None while an order has no good token. It is soon cancelled, unless the partner knows one.
fn request(
    service: &ServiceState,
    partner: &RemoteWallet,
    tasks: &[Task],
) -> Option<RequestBuilder> {
    let first = &tasks[0];
    let tokens_of = |task: &Task| {
        let tokens = callers::to_hand_over(&service.access, task);
        (task.senders.is_empty() || !tokens.is_empty()).then_some(tokens)
    };
    Some(match order_of(first) {
        Some(_) if first.batch.is_some() => {
            let row = |task| {
                let order = order_of(task)?;
                let mut row = json!(service.resend(task, order).1);
                row["kind"] = json!(order.kind());
                row["ordered_with"] = json!(tokens_of(task)?);
                Some(row)
            };
            let has_failed = tasks.iter().any(|it| it.verdict == Some(Unpaid::TooLittle));
            let rest = match tasks.iter().any(|it| it.is_begun) {
                _ if has_failed => Rest::Failed,
                true => Rest::Begun,
                false => Rest::Open,
            };
            let payments = tasks.iter().map(row).collect::<Option<Vec<_>>>()?;
            let body = json!({ "whole": true, "rest": rest, "payments": payments });
            partner.request(Method::POST, "/v1/batches").json(&body).timeout(BATCH_TIMEOUT)
        }
        Some(order) => {
            let (path, body) = service.resend(first, order);
            let request = partner.request(Method::POST, path).json(&body).timeout(STATUS_TIMEOUT);
            let tokens = Vec::from_iter(tokens_of(first)?.iter().map(Hash::to_string));
            request.header(callers::HEADER, tokens.join(","))
        }
        None => {
            let request =
                partner.request(Method::POST, &format!("/v1/payments/{}/cancel", first.id));
            request.query(&[("created_at", first.created_at_ms.map(Time))]).timeout(STATUS_TIMEOUT)
        }
    })
}

#[test]
fn it_goes_on_past_what_was_taken_or_refused_and_keeps_a_batch_together() {
    use headwater_format::{Address, Output, SecretKey};
    let address = Address::owner_only(SecretKey::generate().public());
    let order = Some(Order::new(address, Output::new(1, address)));
    let task =
        |(id, batch)| Task { order: order.clone(), batch, ..crate::journal::tests::task(id) };
    let batch = Some(Default::default());
    let mut pending = [("a", None), ("b", None), ("c", batch), ("d", None), ("e", batch)].map(task);
    let next = |it: &mut HandOver, pending: &[Task]| {
        Vec::from_iter(
            it.parcels(pending.into())
                .iter()
                .map(|it| String::from_iter(it.iter().map(|it| &*it.id))),
        )
    };
    let mut hand_over = HandOver::default();
    hand_over.taken.insert(pending[0].key, None);
    hand_over.refused.insert(pending[1].key);
    assert_eq!(next(&mut hand_over, &pending), ["ce", "d"]);
    hand_over.taken.extend(pending[2..].iter().map(|it| (it.key, None)));
    assert_eq!(next(&mut hand_over, &pending), ["b"]);
    pending[2].verdict = Some(Unpaid::Cancelled);
    assert_eq!(next(&mut hand_over, &pending), ["b", "c"]);
}
