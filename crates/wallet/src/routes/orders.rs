//! Paying, withdrawing, cancelling and asking. Every report is a 200, so that no HTTP status can be
//! mistaken for a failed payment.

use std::collections::{BTreeMap, HashSet};
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, extract::State, http::HeaderMap};
use headwater_book::{Action, Delay, Keyed, Kind, Order, Refusal, Reply, Request, Rest, Sender};
use headwater_client::api::{ApiError, ErrorCode, WaitQuery};
use headwater_http::access::Grant;
use headwater_http::extract::{self, Body, Path, Query};
use headwater_http::problem::{Problem, Result};
use headwater_http::{Connection, Scope};
use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::causes::{BARRED, at, may_know};
use super::order_body::{OrderBody, PATHS};
use super::{Caller, Routes, ServiceState, Shared, bad, stopping, unreadable};
use crate::core::{Allowance, Ticket, Wallet};
use crate::report::{PaymentId, PaymentJson};
use crate::{Time, explain_refusal};

pub const BATCHES: &str = "/v1/batches";
const MAX_BATCH: usize = 10_000;
/// Holds that many orders with the longest fields.
pub const MAX_BATCH_BYTES: usize = 8 << 20;
/// A longer one takes most of a millisecond to read and to answer, so other requests and the link to the
/// member move to another thread meanwhile.
const LONG_BATCH_BYTES: usize = 8 << 10;
const DEFAULT_WAIT_MS: u64 = 10_000;
/// A whole batch needs a list of its accounts' entries, however soon its caller wants a reply.
const WHOLE_PATIENCE: Duration = Duration::from_secs(10);
/// So long after its start, a wallet that is catching up holds a request rather than refuse it.
const START_PATIENCE: Duration = Duration::from_secs(3);
/// Between looks at what the engine gives no notice of.
const PAUSE: Duration = Duration::from_millis(100);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct IdQuery {
    wait_ms: Option<u64>,
    created_at: Option<Time>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BatchBody {
    #[serde(deserialize_with = "up_to_a_batch")]
    payments: Vec<OrderBody>,
    #[serde(default)]
    whole: bool,
    rest: Option<Rest>,
}

/// It stops at the first that is too many, as an order takes far more memory than its text.
fn up_to_a_batch<'de, D: Deserializer<'de>>(
    json: D,
) -> std::result::Result<Vec<OrderBody>, D::Error> {
    struct Orders;
    impl<'de> Visitor<'de> for Orders {
        type Value = Vec<OrderBody>;

        fn expecting(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
            out.write_str("a list of orders")
        }

        fn visit_seq<A: SeqAccess<'de>>(
            self,
            mut items: A,
        ) -> std::result::Result<Self::Value, A::Error> {
            let mut orders = Vec::new();
            while let Some(order) = items.next_element()? {
                if orders.len() == MAX_BATCH {
                    let why = format!("a batch has at most {MAX_BATCH} payments: split it");
                    return Err(serde::de::Error::custom(why));
                }
                orders.push(order);
            }
            Ok(orders)
        }
    }
    json.deserialize_seq(Orders)
}

#[derive(Serialize)]
struct BatchReport {
    payments: Vec<BatchItem>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum BatchItem {
    Report(Box<PaymentJson>),
    Refused { id: String, error: ApiError },
}

pub fn routes() -> Routes {
    let order = |kind| {
        post(
            async move |State(service): Shared,
                        Extension(grant): Caller,
                        Query(query): Query<WaitQuery>,
                        headers: HeaderMap,
                        body: Body| {
                let mut order = body.json()?;
                service.prepare(&grant, std::slice::from_mut(&mut order)).await?;
                let (request, mistake) = match service.order((&grant, &headers), &mut order, kind) {
                    Ok(read) => read,
                    Err(why) => return Err(service.refuse(&grant, &order, why).await),
                };
                let mistaken = Vec::from_iter(mistake.map(|it| (&request, it)));
                if let Some(refusal) = service.refusals(&grant, mistaken).await?.pop().flatten() {
                    return Err(refusal);
                }
                service.take(&grant, request, query.wait_ms).await
            },
        )
    };
    PATHS
        .into_iter()
        .fold(Routes::new(), |routes, (kind, path)| routes.route(path, order(kind)))
        .route(BATCHES, post(batch))
        .route("/v1/payments/{id}/cancel", post(cancel))
}

async fn cancel(
    State(service): Shared,
    Extension(grant): Caller,
    Path(id): Path<PaymentId>,
    Query(query): Query<IdQuery>,
) -> Result<Json<PaymentJson>> {
    if grant.accounts().is_some() {
        // All accounts share their ids, so it may end only its own, or one that it could create.
        let look = query.request(id.clone(), Action::Look);
        let reply = service.settle(&grant, std::slice::from_ref(&look), Instant::now()).await?;
        let is_unknown = matches!(reply[0], Err(Refusal::NotFound | Refusal::HistoryGone { .. }));
        if !(is_unknown && grant.may_create(&id.0)) {
            let shown = service.show(&grant, &look, reply[0].clone())?;
            if reply[0]
                .as_ref()
                .is_ok_and(|it| !matches!(it.state, headwater_book::State::Pending(_)))
                && !grant.may_create(&id.0)
            {
                return Ok(Json(shown));
            }
        }
    }
    let mut request = query.request(id, Action::Cancel);
    request.senders = vec![Sender::listed(grant.token().to_bytes())];
    request.created_at_ms.take_if(|_| !grant.may_create(&request.id));
    service.take(&grant, request, query.wait_ms).await
}

/// One bad order refuses the whole batch. After that, each has an outcome of its own.
async fn batch(
    State(service): Shared,
    Extension(grant): Caller,
    Query(query): Query<WaitQuery>,
    headers: HeaderMap,
    request: axum::extract::Request,
) -> Result<Response> {
    let wait = extract::wait(query.wait_ms.unwrap_or(DEFAULT_WAIT_MS))?;
    let connection = Connection::of(request.extensions()).clone();
    let body = Body::up_to(MAX_BATCH_BYTES, request).await?;
    let is_long = body.0.len() > LONG_BATCH_BYTES;
    let mut answering = pin!(async {
        let report = answer_batch(&service, (grant, headers, connection), body, wait).await?;
        Ok(Json(report).into_response())
    });
    match is_long && Handle::current().runtime_flavor() == RuntimeFlavor::MultiThread {
        true => poll_fn(|context| block_in_place(|| answering.as_mut().poll(context))).await,
        false => answering.await,
    }
}

async fn answer_batch(
    service: &ServiceState,
    (grant, headers, connection): (Arc<Grant>, HeaderMap, Connection),
    body: Body,
    wait: Duration,
) -> Result<BatchReport> {
    let BatchBody { mut payments, whole, rest } =
        { body }.json_with_list(|Problem(error), index| error.about(index).into())?;
    let _room = service.room_for(&connection, payments.len())?;
    service.prepare(&grant, &mut payments).await?;
    let (mut requests, mut mistakes, mut ids) = (Vec::new(), Vec::new(), HashSet::new());
    for (index, mut body) in payments.into_iter().enumerate() {
        if !ids.insert(body.id.0.clone()) {
            return Err(at(index)(bad("an earlier payment has the same `id`")));
        }
        let kind = body.kind.unwrap_or(Kind::Payment);
        let (request, mistake) = match service.order((&grant, &headers), &mut body, kind) {
            Ok(read) => read,
            Err(why) => return Err(at(index)(service.refuse(&grant, &body, why).await)),
        };
        requests.push(request);
        mistakes.extend(mistake.map(|it| (index, it)));
    }
    if rest.is_some() && !whole {
        return Err(Problem::new(ErrorCode::BadRequest, "only a `whole` batch has a `rest`"));
    }
    if rest.is_some() && grant.accounts().is_some() {
        return Err(Problem::new(ErrorCode::BadRequest, "`rest` is only for the wallet's partner"));
    }
    let mut refused = service.refused_rows(&grant, &requests, mistakes, whole).await?;
    let ids = Vec::from_iter(requests.iter().map(|it| it.id.clone()));
    let rows = requests.into_iter().enumerate().filter(|(index, _)| !refused.contains_key(index));
    let (indexes, requests): (Vec<_>, Vec<_>) = rows.unzip();
    if whole {
        if !service.admits_whole(&grant, &requests).await? {
            let message = "a whole batch takes all of its new ids at once, so it must fit into one \
                           second of this token's `transfers_per_s`: send it again later, or raise that";
            return Err(Problem::new(ErrorCode::RateLimited, message));
        }
        Box::pin(service.take_whole(&grant, (&requests, rest), Instant::now() + wait)).await?;
    }
    let allowance = (!whole).then(|| allowance_of(&grant));
    let settled =
        service.settle_within(&grant, &requests, Instant::now() + wait, allowance).await?;
    let (mut admitted, mut replies) = (Vec::new(), Vec::new());
    for ((index, request), reply) in indexes.into_iter().zip(requests).zip(settled) {
        match reply {
            Some(reply) => _ = (admitted.push(request), replies.push(reply)),
            None => _ = refused.insert(index, Problem::rate_limited("transfers_per_s")),
        }
    }
    // As an error, so that a caller with the partner's URL turns to that. For a whole batch, that
    // error would say that it was not taken.
    if !whole && replies.contains(&Err(Refusal::StandingBy)) {
        return Err(explain_refusal("", &Refusal::StandingBy).into());
    }
    let mut shown = admitted.iter().zip(replies).map(|(it, reply)| service.show(&grant, it, reply));
    let item = |(index, id)| match refused.remove(&index).map(Err).or_else(|| shown.next()) {
        Some(Ok(report)) => BatchItem::Report(report.into()),
        Some(Err(Problem(error))) => BatchItem::Refused { id, error },
        None => unreachable!("each order is refused or admitted"),
    };
    Ok(BatchReport { payments: ids.into_iter().enumerate().map(item).collect() })
}

pub fn reads() -> Routes {
    let look = async |State(service): Shared,
                      Extension(grant): Caller,
                      Path(id),
                      Query(query): Query<IdQuery>| {
        let look = query.request(id, Action::Look);
        service.answer(&grant, look, query.wait_ms.unwrap_or(0), None).await
    };
    Routes::new().route("/v1/payments/{id}", get(look))
}

fn allowance_of(grant: &Arc<Grant>) -> Allowance {
    let grant = grant.clone();
    Box::new(move || grant.allow_all_transfers(1))
}

impl IdQuery {
    fn request(&self, PaymentId(id): PaymentId, action: Action) -> Request {
        Request {
            created_at_ms: self.created_at.map(|time| time.0),
            arrived_ms: Some(Time::now().0),
            ..Request::new(id, action)
        }
    }
}

impl ServiceState {
    /// A mistake refuses its batch. But one that has been taken shows a batch that is sent again,
    /// whose other orders must still get their reports.
    async fn refused_rows(
        &self,
        grant: &Grant,
        batch: &[Request],
        mistakes: Vec<(usize, Problem)>,
        is_whole: bool,
    ) -> Result<BTreeMap<usize, Problem>> {
        let (indexes, mistaken): (Vec<_>, Vec<_>) =
            mistakes.into_iter().map(|(index, it)| (index, (&batch[index], it))).unzip();
        let refusals = self.refusals(grant, mistaken).await?;
        let goes_on = !is_whole && refusals.iter().any(Option::is_none);
        let mut refused = indexes.into_iter().zip(refusals).filter_map(|it| Some((it.0, it.1?)));
        match goes_on {
            true => Ok(refused.collect()),
            false => refused.next().map_or(Ok(BTreeMap::new()), |(index, it)| Err(at(index)(it))),
        }
    }

    /// Whether the token's rate allows all the new ids of a whole batch.
    async fn admits_whole(&self, grant: &Grant, orders: &[Request]) -> Result<bool> {
        let orders = Vec::from_iter(orders.iter().cloned().map(Keyed::from));
        let look = move |wallet: &mut Wallet| {
            orders.iter().map(|it| wallet.is_new(it).map(usize::from)).sum::<std::io::Result<_>>()
        };
        Ok(grant.allow_all_transfers(self.inspect(look).await?.map_err(unreadable)?))
    }

    /// Fails unless the wallet now has every id, and then it has taken none.
    async fn take_whole(
        &self,
        grant: &Grant,
        (orders, rest): (&[Request], Option<Rest>),
        deadline: Instant,
    ) -> Result<()> {
        let (creatable, others): (Vec<_>, Vec<_>) =
            orders.iter().cloned().partition(|it| self.may_create(grant, it));
        let require_report = |order: &Request, reply| {
            let index =
                || orders.iter().position(|it| it.id == order.id).expect("it is one of them");
            self.show(grant, order, reply).map(drop).map_err(|error| at(index())(error))
        };
        for (order, reply) in others.iter().zip(self.settle(grant, &others, Instant::now()).await?)
        {
            require_report(order, reply)?;
        }
        let deadline = deadline.max(Instant::now() + WHOLE_PATIENCE);
        let refusal = loop {
            // The engine gives up in time. Leaving it early would let it take a batch after `not_ready`.
            match self.core.request_whole(creatable.clone(), rest).await.ok_or_else(stopping)? {
                Ok(()) => return Ok(()),
                Err(Refusal::CatchingUp) if Instant::now() + PAUSE < deadline => sleep(PAUSE).await,
                Err(refusal) => break refusal,
            }
        };
        if let Refusal::Uncovered(short) = &refusal {
            return Err(self.explain_shortfalls(orders, short));
        }
        let may_need_date = matches!(refusal, Refusal::Undated { .. } | Refusal::Settled);
        let is_of_one_id = matches!(
            refusal,
            Refusal::Conflict(_) | Refusal::HistoryGone { .. } | Refusal::Rivals { .. }
        );
        if may_need_date || is_of_one_id {
            // Finds the order to blame.
            let looks = creatable.iter().map(Request::to_look);
            let found = self.core.request(looks.collect()).await.ok_or_else(stopping)?;
            for (order, Ticket { reply, .. }) in creatable.iter().zip(found) {
                if reply != Err(Refusal::NotFound) {
                    require_report(order, reply)?;
                } else if may_need_date && order.created_at_ms.is_none() {
                    require_report(order, Err(refusal.clone()))?;
                }
            }
        }
        Err(self.explain(grant, "an id of the batch", &creatable, &refusal))
    }

    /// An order that fails this is still answered if the wallet has its id.
    fn may_create(&self, grant: &Grant, request: &Request) -> bool {
        let may =
            |order: &Order| grant.may_create(&request.id) && self.require_open(order.from).is_ok();
        request.action.order().is_none_or(may)
    }

    /// For an order or a cancellation. Either makes a transfer, if its id is new.
    async fn take(
        &self,
        grant: &Arc<Grant>,
        request: Request,
        wait_ms: Option<u64>,
    ) -> Result<Json<PaymentJson>> {
        let wait_ms = wait_ms.unwrap_or(DEFAULT_WAIT_MS);
        self.answer(grant, request, wait_ms, Some(allowance_of(grant))).await
    }

    async fn answer(
        &self,
        grant: &Grant,
        request: Request,
        wait_ms: u64,
        allowance: Option<Allowance>,
    ) -> Result<Json<PaymentJson>> {
        let (deadline, one) =
            (Instant::now() + extract::wait(wait_ms)?, std::slice::from_ref(&request));
        let reply = self.settle_within(grant, one, deadline, allowance).await?.remove(0);
        let reply = reply.ok_or_else(|| Problem::rate_limited("transfers_per_s"))?;
        self.show(grant, &request, reply).map(Json)
    }

    /// Tells a token that is limited to some accounts nothing of the others' orders.
    fn show(&self, grant: &Grant, request: &Request, reply: Reply) -> Result<PaymentJson> {
        let id = &request.id;
        let is_anothers = match &reply {
            Ok(report) => report.order.as_ref().is_none_or(|order| !grant.covers(&order.from)),
            Err(Refusal::Conflict(first)) => !grant.covers(&first.from),
            Err(_) => false,
        };
        // Or it could test which ids the firm has used.
        let reply =
            if is_anothers && !grant.may_create(id) { Err(Refusal::NotFound) } else { reply };
        if let (Err(Refusal::NotFound), Some(order)) = (&reply, request.action.order()) {
            self.require_open(order.from)?;
        }
        let report = reply.map_err(|refusal| match refusal {
            Refusal::Conflict(first) if grant.require_account(&first.from).is_err() => {
                Problem::new(
                    ErrorCode::Conflict,
                    format!("the id {id} is another account's: choose another"),
                )
            }
            Refusal::NotFound if request.action != Action::Look => Problem::new(
                ErrorCode::Forbidden,
                "a token that is limited to some accounts creates only ids that start with its \
                 `id_prefix`: ask the wallet's operator for yours",
            ),
            Refusal::NotFound if !grant.may_create(id) => Problem::beyond_accounts(),
            refusal => self.explain(grant, id, std::slice::from_ref(request), &refusal),
        })?;
        report.order.iter().try_for_each(|order| grant.require_account(&order.from))?;
        let mut shown = PaymentJson::new(Some(id.clone()), &report, &self.core.members.verifier)?;
        if let headwater_book::State::Pending(Delay::Barred(bar)) = report.state
            && !may_know(grant, bar)
        {
            shown.message = format!("do not pay another way: {BARRED}");
        }
        Ok(shown)
    }

    /// Each request's reply, once all are final or `deadline` has passed.
    pub(super) async fn settle(
        &self,
        grant: &Grant,
        requests: &[Request],
        deadline: Instant,
    ) -> Result<Vec<Reply>> {
        let replies = self.settle_within(grant, requests, deadline, None).await?;
        Ok(replies.into_iter().flatten().collect())
    }

    /// The same, with None for each new id that the allowance does not cover.
    async fn settle_within(
        &self,
        grant: &Grant,
        requests: &[Request],
        deadline: Instant,
        mut allowance: Option<Allowance>,
    ) -> Result<Vec<Option<Reply>>> {
        let mut replies = vec![None; requests.len()];
        let mut open: Vec<_> = (0..requests.len()).collect();
        // A false date could confirm a thief's ending, so the journal keeps only that of one who may order the id.
        let may_date = |id: &str| grant.require(Scope::Pay).is_ok() && grant.may_create(id);
        let allowed = |request: &Request| match self.may_create(grant, request)
            && (request.action != Action::Look || may_date(&request.id))
        {
            true => request.clone(),
            false => request.to_look(),
        };
        loop {
            let is_last = Instant::now() >= deadline;
            let batch = open.iter().map(|index| allowed(&requests[*index])).collect();
            let turn = match grant.accounts() {
                Some(_) => Some(self.requests.take(grant.into()).await),
                None => None,
            };
            // A turn lasts only until the engine has taken the orders.
            let until = (!is_last && turn.is_none()).then_some(deadline);
            let tickets = self.core.request_within(batch, allowance.take(), until).await;
            drop(turn);
            for (&index, ticket) in open.iter().zip(tickets.ok_or_else(stopping)?) {
                let Some(Ticket { mut reply, decided }) = ticket else { continue };
                if let Some(decided) = decided.filter(|_| !is_last)
                    && let Ok(Ok(last)) = timeout_at(deadline, decided).await
                {
                    reply = last;
                }
                replies[index] = Some(requests[index].action.checked(reply));
            }
            open.retain(|index| match &replies[*index] {
                Some(Ok(report)) => !report.state.is_final(),
                other => *other == Some(Err(Refusal::CatchingUp)),
            });
            if is_last && self.started.elapsed() < START_PATIENCE {
                open.retain(|index| replies[*index] == Some(Err(Refusal::CatchingUp)));
                if !open.is_empty() {
                    sleep(PAUSE).await;
                    continue;
                }
            }
            if open.is_empty() || is_last {
                return Ok(replies);
            }
            sleep_until(deadline.min(Instant::now() + PAUSE)).await;
        }
    }
}
