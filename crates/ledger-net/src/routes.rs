//! The HTTP API. `docs/ledger.md` lists it.

use std::sync::{Arc, mpsc};

use axum::extract::{DefaultBodyLimit, Path, Query, Request, State};
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use headwater_format::limits::MAX_TRANSFER_BYTES;
use headwater_format::{
    Address, DepositId, Entry, EntryId, Flaw, HeadId, Invalid, PublicKey, Transfer, TransferId,
    decode, encode,
};
use headwater_http::{Token, bearer};
use headwater_ledger::{Candidate, EntryCursor, Flood, Ledger, Pledge, Rollback};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::admission::Admission;
use crate::miner::Signal;
use crate::service::{Failure, Service};
use crate::threads::Threads;
use crate::wire::{
    AssetQuery, BlocksQuery, EntriesQuery, ErrorBody, InfoQuery, IssueRequest, KeyQuery,
    MAX_ENTRIES, MAX_FORMER_TAGS, MAX_MINED_BLOCKS, MAX_WAIT_MS, MineRequest, OfferQuery,
    RollbackRequest, TipAge, VIEW_VERSION, ViewParameters, ViewRequest,
};
use crate::{ConfigChange, block_page};

const MAX_ID_LIST_BYTES: usize = MAX_ENTRIES * 80;
const MAX_ADMIN_BYTES: usize = 64 * 1024 * 1024;
const DEFAULT_ENTRIES: usize = 1_000;

struct App {
    service: Arc<Service>,
    admin_token: Token,
    to_miner: mpsc::Sender<Signal>,
    admission: Arc<Admission>,
    /// For reads that scan the chain.
    audit_threads: Threads,
    admin_threads: Threads,
    /// A joiner pledges within a handshake, so no reader may hold that up.
    pledge_threads: Threads,
}

type Shared = State<Arc<App>>;
type Reply = Result<Response, Problem>;

struct Problem(StatusCode, String);

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        (self.0, Json(ErrorBody { error: self.1 })).into_response()
    }
}

impl From<Failure> for Problem {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Refused(_) | Failure::Unrecordable => bad_request(failure),
            Failure::Busy(_) => Self(StatusCode::TOO_MANY_REQUESTS, failure.to_string()),
            Failure::Disk(_) | Failure::Unread(_) => {
                Self(StatusCode::SERVICE_UNAVAILABLE, failure.to_string())
            }
        }
    }
}

fn bad_request(why: impl ToString) -> Problem {
    Problem(StatusCode::BAD_REQUEST, why.to_string())
}

pub(crate) fn router(
    service: Arc<Service>,
    admission: Arc<Admission>,
    admin_token: Token,
    to_miner: mpsc::Sender<Signal>,
) -> Router {
    let (audit_threads, admin_threads) = (Threads::new(2), Threads::new(1));
    let app = Arc::new(App {
        service,
        admin_token,
        to_miner,
        admission,
        audit_threads,
        admin_threads,
        pledge_threads: Threads::new(1),
    });
    let admin = Router::new()
        .route("/assets", post(issue))
        .route("/faucet", post(faucet))
        .route("/config", post(configure))
        .route("/mine", post(mine))
        .route("/flood", post(flood))
        .route("/rollback", post(roll_back))
        .layer(DefaultBodyLimit::max(MAX_ADMIN_BYTES))
        .layer(from_fn_with_state(app.clone(), require_admin));
    Router::new()
        .route("/v1/info", get(info))
        .route("/v1/view", post(view))
        .route("/v1/offer", post(offer))
        .route("/v1/blocks", get(blocks))
        .route("/v1/assets", get(assets))
        .route("/v1/supply", get(supply))
        .route("/v1/heads/{id}", get(head))
        .route("/v1/keys/{key}/heads", get(heads_served_by))
        .route("/v1/pledges", post(pledge))
        .route("/v1/transfers/{id}", get(transfer))
        .route("/v1/deposits/{id}", get(deposit))
        .route("/v1/entries/{id}", get(entry))
        .route("/v1/entries", post(entries_by_id).layer(DefaultBodyLimit::max(MAX_ID_LIST_BYTES)))
        .route(
            "/v1/withdrawals",
            post(paid_withdrawals).layer(DefaultBodyLimit::max(MAX_ID_LIST_BYTES)),
        )
        .route("/v1/addresses/{address}/entries", get(entries_by_address))
        .route("/v1/addresses/{address}/deposits/{tag}", get(tagged_deposits))
        // A route of its own, so that a client can tell a ledger that would take a payment twice.
        .route("/v1/addresses/{address}/payments/{tag}", get(tagged_deposits))
        .route("/v1/addresses/{address}/revocation", get(revocation))
        .layer(DefaultBodyLimit::max(MAX_TRANSFER_BYTES))
        .layer(from_fn_with_state(app.service.clone(), crate::stamp::stamp))
        .nest("/v1/admin", admin)
        .fallback(async || Problem(StatusCode::NOT_FOUND, "a ledger has no such path".into()))
        .with_state(app)
}

async fn require_admin(State(app): Shared, request: Request, next: Next) -> Reply {
    if !bearer(request.headers()).is_some_and(|token| app.admin_token.matches(token)) {
        let why = "this needs the ledger's admin token, sent as `Authorization: Bearer TOKEN`";
        return Err(Problem(StatusCode::UNAUTHORIZED, why.into()));
    }
    Ok(next.run(request).await)
}

/// Runs `work` where it may block, once one of `threads` is free.
async fn offload(
    app: &Arc<App>,
    threads: &Threads,
    work: impl FnOnce(&App) -> Reply + Send + 'static,
) -> Reply {
    let app = app.clone();
    threads.run(move || work(&app)).await
}

fn json(value: impl Serialize) -> Reply {
    Ok(Json(value).into_response())
}

/// Whatever the content type, so that a bare `curl -d` works.
fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Problem> {
    serde_json::from_slice(body).map_err(bad_request)
}

async fn info(State(app): Shared, Query(query): Query<InfoQuery>) -> Reply {
    app.service.wait_past(query.wait_past, query.wait_ms.unwrap_or(MAX_WAIT_MS)).await?;
    json(app.service.info()?)
}

async fn view(State(app): Shared, Query(asked): Query<ViewParameters>, body: Bytes) -> Reply {
    if asked.version != Some(VIEW_VERSION) {
        let why = format!(
            "this ledger serves only `view?version={VIEW_VERSION}`; upgrade the older program"
        );
        return Err(bad_request(why));
    }
    let request: ViewRequest = decode(&body).map_err(bad_request)?;
    app.service.wait_past(request.wait_past, request.wait_ms).await?;
    let (view, ms, time_ms) = app.service.view(&request.query)?;
    let mut reply = encode(&view);
    reply.extend(asked.nonce.iter().flat_map(|&nonce| encode(&TipAge { nonce, ms })));
    reply.extend(asked.time.iter().flat_map(|_| encode(&time_ms)));
    reply.extend(asked.traces.iter().flat_map(|_| encode(&view.own_traces)));
    reply.extend(asked.lives.iter().flat_map(|_| encode(&view.lives)));
    Ok(reply.into_response())
}

async fn offer(State(app): Shared, Query(query): Query<OfferQuery>, body: Bytes) -> Reply {
    let former_tags: Vec<_> = match query.former_tags {
        Some(text) => serde_json::from_str(&text).map_err(bad_request)?,
        None => Vec::new(),
    };
    if former_tags.len() > MAX_FORMER_TAGS {
        return Err(bad_request(format!("give at most {MAX_FORMER_TAGS} former tags")));
    }
    let transfer = decode::<Transfer>(&body).map_err(|_| Invalid::from(Flaw::Undecodable).into());
    let outcome = match transfer.and_then(Candidate::new) {
        Ok(candidate) => app.admission.offer(candidate, former_tags).await?,
        Err(error) => Err(error),
    };
    Ok(encode(&outcome).into_response())
}

async fn blocks(State(app): Shared, Query(query): Query<BlocksQuery>) -> Reply {
    let page = move |ledger: &Ledger| block_page::page(ledger.blocks_from(query.from), &query);
    offload(&app, &app.audit_threads, move |app| json(app.service.read(page)?)).await
}

async fn assets(State(app): Shared) -> Reply {
    json(app.service.read(|ledger| ledger.units().to_vec())?)
}

async fn supply(State(app): Shared, Query(AssetQuery { asset }): Query<AssetQuery>) -> Reply {
    let supply = move |ledger: &Ledger| ledger.supply(asset);
    offload(&app, &app.audit_threads, move |app| json(app.service.read(supply)?)).await
}

async fn head(State(app): Shared, Path(id): Path<HeadId>) -> Reply {
    json(app.service.read(|ledger| ledger.head_status(id))?)
}

async fn heads_served_by(
    State(app): Shared,
    Path(key): Path<PublicKey>,
    Query(KeyQuery { at_tip }): Query<KeyQuery>,
) -> Reply {
    let heads = if at_tip { Ledger::heads_served_by } else { Ledger::heads_served_until_final };
    json(app.service.read(|ledger| heads(ledger, key))?)
}

async fn pledge(State(app): Shared, body: Bytes) -> Reply {
    offload(&app, &app.pledge_threads, move |app| {
        let pledge: Pledge = parse(&body)?;
        if !pledge.is_signed_for(app.service.read(Ledger::id)?) {
            return Err(bad_request("both keys must sign a pledge, for this ledger"));
        }
        json(app.service.pledge(pledge)?)
    })
    .await
}

async fn transfer(State(app): Shared, Path(id): Path<TransferId>) -> Reply {
    json(app.service.read(|ledger| ledger.transfer(&id))?)
}

async fn deposit(State(app): Shared, Path(id): Path<DepositId>) -> Reply {
    json(app.service.read(|ledger| ledger.deposit(&id))?)
}

async fn tagged_deposits(
    State(app): Shared,
    Path((from, tag)): Path<(Address, PublicKey)>,
) -> Reply {
    offload(&app, &app.audit_threads, move |app| json(app.service.tagged_deposits((from, tag))?))
        .await
}

async fn revocation(State(app): Shared, Path(account): Path<Address>) -> Reply {
    json(app.service.read(|ledger| ledger.revocation(&account))?)
}

async fn entry(State(app): Shared, Path(id): Path<EntryId>) -> Reply {
    json(app.service.read(|ledger| ledger.entry(&id))?)
}

async fn entries_by_id(State(app): Shared, body: Bytes) -> Reply {
    offload(&app, &app.audit_threads, move |app| {
        let ids: Vec<EntryId> = parse(&body)?;
        json(app.service.read(|ledger| ids.iter().map(|id| ledger.entry(id)).collect::<Vec<_>>())?)
    })
    .await
}

/// Each may take a read of the archive, so the lock is not kept between them.
async fn paid_withdrawals(State(app): Shared, body: Bytes) -> Reply {
    offload(&app, &app.audit_threads, move |app| {
        let ids: Vec<EntryId> = parse(&body)?;
        let paid = ids.iter().map(|id| app.service.read(|ledger| ledger.paid_withdrawal(id)));
        json(paid.collect::<Result<Vec<_>, _>>()?)
    })
    .await
}

async fn entries_by_address(
    State(app): Shared,
    Path(address): Path<Address>,
    Query(query): Query<EntriesQuery>,
) -> Reply {
    let after = match (query.after_amount, query.after_id) {
        (Some(amount), Some(id)) => Some(EntryCursor { amount, id }),
        (None, None) => None,
        _ => {
            return Err(bad_request("give both after_amount and after_id, from the page's `next`"));
        }
    };
    let limit = query.limit.unwrap_or(DEFAULT_ENTRIES).clamp(1, MAX_ENTRIES);
    let page = move |ledger: &Ledger| ledger.entries(&address, query.asset, after, limit);
    offload(&app, &app.audit_threads, move |app| json(app.service.read(page)?)).await
}

/// Parses the body and carries the command out, one at a time.
async fn command<T: DeserializeOwned>(
    app: &Arc<App>,
    body: Bytes,
    run: impl FnOnce(&App, T) -> Reply + Send + 'static,
) -> Reply {
    offload(app, &app.admin_threads, move |app| run(app, parse(&body)?)).await
}

async fn issue(State(app): Shared, body: Bytes) -> Reply {
    command(&app, body, |app, IssueRequest { code, decimals }| {
        json(app.service.issue(code, decimals)?)
    })
    .await
}

async fn faucet(State(app): Shared, body: Bytes) -> Reply {
    command(&app, body, |app, entries: Vec<Entry>| json(app.service.faucet(entries)?)).await
}

async fn configure(State(app): Shared, body: Bytes) -> Reply {
    command(&app, body, |app, change: ConfigChange| {
        app.service.configure(change)?;
        let _ = app.to_miner.send(Signal::BlockTimeChanged);
        json(app.service.info()?)
    })
    .await
}

async fn mine(State(app): Shared, body: Bytes) -> Reply {
    command(&app, body, |app, MineRequest { blocks }| {
        if blocks > MAX_MINED_BLOCKS {
            return Err(bad_request(format!("at most {MAX_MINED_BLOCKS} blocks at a time")));
        }
        app.admission.check_and_mine(blocks)?;
        json(app.service.info()?)
    })
    .await
}

async fn flood(State(app): Shared, body: Bytes) -> Reply {
    command(&app, body, |app, flood: Flood| {
        app.service.flood(flood)?;
        json(app.service.info()?)
    })
    .await
}

async fn roll_back(State(app): Shared, body: Bytes) -> Reply {
    command(&app, body, |app, RollbackRequest { depth, erased, fork }| {
        let plain = Rollback::new(depth, erased);
        json(app.service.roll_back(Rollback { fork: fork.unwrap_or(plain.fork), ..plain })?)
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU32;
    use std::time::Duration;

    use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};

    use super::*;
    use crate::ServerOptions;

    #[tokio::test]
    async fn a_pledge_is_answered_while_readers_have_all_their_threads() {
        let folder = tempfile::tempdir().unwrap();
        let options = ServerOptions { id: Some(LEDGER_ID), ..ServerOptions::new(folder.path()) };
        let service = Arc::new(Service::open(&options).unwrap());
        let app = Arc::new(App {
            admission: Arc::new(Admission::new(service.clone(), NonZeroU32::MAX, 1)),
            service,
            admin_token: Token::generate(),
            to_miner: mpsc::channel().0,
            audit_threads: Threads::new(0),
            admin_threads: Threads::new(0),
            pledge_threads: Threads::new(1),
        });
        let head = TestHead::new(LEDGER_ID, 0, 2, testkit::terms());
        let keys = [&head.members[0].head, &head.members[0].fuel];
        let body = serde_json::to_vec(&Pledge::new(&head.manifest.amended(), keys)).unwrap();
        let answer = tokio::time::timeout(Duration::from_secs(60), pledge(State(app), body.into()));
        assert!(answer.await.is_ok_and(|it| it.is_ok()));
    }
}
