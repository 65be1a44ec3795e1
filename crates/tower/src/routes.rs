//! The watchtower's HTTP interface. Errors are plain text.

use std::convert::Infallible;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::StatusCode;
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::{
    Extension, Json, Router,
    routing::{get, post},
};
use futures_util::FutureExt;
use headwater_format::{decode, encode};
use headwater_http::websocket::{Allowance, Message, Served, Upgrade};
use headwater_http::{Connection, Pool, Token, bearer};
use headwater_marks::Contact;
use headwater_release::{Staging, words::Call};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::sentry::{NotStored, Sentry};
use crate::{
    CERTIFICATE_PATH, CONTACT_PATH, GUARDS_STAYS_HEADER, MAX_MEMORY_BYTES, RELEASE_PATH,
    TowerStatus,
};

/// A member makes contact every second, so after this its connection is dead.
const LONGEST_SILENCE: Duration = Duration::from_secs(30);
/// After this, the contacts behind a write are read, and no longer left to wait for it.
const SLOW_WRITE: Duration = Duration::from_millis(100);
/// A member needs one for each of its nodes, and a few dead ones may linger.
const MAX_CONTACTS: usize = 32;
/// A member sends none, but a proxy may ping.
const IDLE_FRAMES_PER_S: NonZeroU32 = NonZeroU32::new(100).unwrap();

type Shared = State<Arc<Sentry>>;
type CurrentToken = watch::Receiver<Option<Token>>;

pub(crate) fn router(sentry: Arc<Sentry>, token: CurrentToken, staging: Arc<Staging>) -> Router {
    Router::new()
        .route(RELEASE_PATH, post(release).layer(Extension(staging)))
        .route(CERTIFICATE_PATH, get(best).put(store))
        .route(CONTACT_PATH, get(contact).layer(Extension(Pool::new(MAX_CONTACTS))))
        .route("/v1/exit-kit", get(exit_kit))
        .route("/v1/status", get(status))
        .route_layer(middleware::from_fn_with_state(token.clone(), authorize))
        .route("/healthz", get(health))
        .route("/readyz", get(readiness))
        .route("/metrics", get(metrics))
        .layer(Extension(token))
        .layer(DefaultBodyLimit::max(MAX_MEMORY_BYTES))
        .with_state(sentry)
}

async fn authorize(
    State(mut token): State<CurrentToken>,
    mut request: Request,
    next: Next,
) -> Response {
    let Some(current) = token.borrow_and_update().clone() else {
        let why = "the watchtower cannot read its token file";
        return (StatusCode::SERVICE_UNAVAILABLE, why).into_response();
    };
    if bearer(request.headers()).is_some_and(|given| current.matches(given)) {
        let connection = Connection::of(request.extensions());
        connection.admit(current.id());
        connection.expect_again("member");
        request.extensions_mut().insert(token);
        return next.run(request).await;
    }
    (StatusCode::UNAUTHORIZED, "send the watchtower's token as `Authorization: Bearer TOKEN`")
        .into_response()
}

async fn contact(
    State(sentry): Shared,
    Extension(connection): Extension<Connection>,
    Extension(contacts): Extension<Pool>,
    Extension(mut token): Extension<CurrentToken>,
    upgrade: Upgrade,
) -> Response {
    let Some(slot) = connection.take_slot(&contacts) else {
        return (StatusCode::TOO_MANY_REQUESTS, "it has too many connections").into_response();
    };
    let allowance = Allowance::per_second(IDLE_FRAMES_PER_S);
    let guards_stays = (!sentry.predates_stays).then_some([(GUARDS_STAYS_HEADER, "yes")]);
    let response =
        upgrade.accept(MAX_MEMORY_BYTES, MAX_MEMORY_BYTES, allowance, async move |socket| {
            tokio::select! {
                Err(error) = answer_contacts(socket, &sentry) => {
                    tracing::info!("the member's connection has ended: {error:#}");
                }
                Ok(()) = token.changed() => {}
            }
            drop(slot);
        });
    (guards_stays, response).into_response()
}

async fn answer_contacts(mut socket: Served, sentry: &Arc<Sentry>) -> Result<Infallible> {
    let mut waiting = None;
    loop {
        let contact = match waiting.take() {
            Some(contact) => contact,
            None => newest_contact(&mut socket).await?,
        };
        // A contest waits for no disk, and nor does the end of a connection.
        let read_on = async {
            sleep(SLOW_WRITE).await;
            loop {
                match newest_contact(&mut socket).await {
                    Ok(next) => sentry.glance_at(waiting.insert(next)),
                    Err(error) => return error,
                }
            }
        };
        let (reply, _) = tokio::select! {
            compared = sentry.clone().answer(contact) => compared?,
            error = read_on => return Err(error),
        };
        timeout(LONGEST_SILENCE, socket.send(Message::Binary(encode(&reply).into()))).await??;
    }
}

/// Each contact has all of the one before, so of those that wait only the newest counts. Cancel-safe.
async fn newest_contact(socket: &mut Served) -> Result<Contact> {
    loop {
        let mut next = Some(timeout(LONGEST_SILENCE, socket.recv()).await?);
        let mut newest = None;
        while let Some(message) = next {
            match message.context("the member closed it")?? {
                Message::Binary(bytes) => newest = Some(bytes),
                text => socket.charge_idle(text.len()),
            }
            next = socket.recv().now_or_never();
        }
        if let Some(bytes) = newest {
            return Ok(decode(&bytes)?);
        }
    }
}

async fn store(State(sentry): Shared, body: Bytes) -> Result<StatusCode, (StatusCode, String)> {
    let certificate =
        decode(&body).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
    let contact = Contact::of(certificate);
    let unavailable = |why: String| (StatusCode::SERVICE_UNAVAILABLE, why);
    let compared = sentry.answer(contact).await;
    match compared.map_err(|why| unavailable(format!("its disk fails: {why:#}")))? {
        (_, Err(NotStored::Unwanted(why))) => {
            Err((StatusCode::UNPROCESSABLE_ENTITY, why.to_string()))
        }
        (reply, _) => reply.obstacle.map_or(Ok(StatusCode::NO_CONTENT), |why| {
            Err(unavailable(format!("the watchtower could not win a dispute, as {why}")))
        }),
    }
}

/// Succeeds if it has that release.
async fn release(
    State(sentry): Shared,
    Extension(staging): Extension<Arc<Staging>>,
    body: Bytes,
) -> Result<StatusCode, (StatusCode, String)> {
    let outcome = async {
        match decode(&body)? {
            Call::Ask(it) if staging.has(&it.release) => Ok(()),
            Call::Ask(_) => {
                let flaw = staging.staged().and_then(|it| it.flaw);
                anyhow::bail!(flaw.unwrap_or("that release is not staged there".into()))
            }
            Call::Switch(it) if it.is_by(&sentry.manifest()) => staging.switch(it).await,
            Call::Switch(_) => anyhow::bail!("not every member has agreed"),
        }
    };
    outcome
        .await
        .map(|()| StatusCode::NO_CONTENT)
        .map_err(|why| (StatusCode::CONFLICT, format!("{why:#}")))
}

async fn best(State(sentry): Shared) -> Response {
    match sentry.best().borrow().as_deref() {
        Some(certificate) => encode(certificate).into_response(),
        None => StatusCode::NO_CONTENT.into_response(),
    }
}

async fn exit_kit(State(sentry): Shared) -> impl IntoResponse {
    sentry.kit().map(Json).ok_or((StatusCode::NOT_FOUND, "the watchtower has no certificate yet"))
}

async fn status(State(sentry): Shared) -> Json<TowerStatus> {
    Json(sentry.status())
}

/// An obstacle is no reason for a restart. A watchtower that cannot say how it stands is one.
async fn health(State(sentry): Shared) -> StatusCode {
    sentry.status();
    StatusCode::OK
}

fn is_ready(sentry: &Sentry, token: &CurrentToken) -> bool {
    sentry.status().obstacle.is_none() && token.borrow().is_some()
}

async fn readiness(State(sentry): Shared, Extension(token): Extension<CurrentToken>) -> StatusCode {
    if is_ready(&sentry, &token) { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }
}

/// It says only what `/readyz` does, so that a scraper need not have the member's token.
async fn metrics(State(sentry): Shared, Extension(token): Extension<CurrentToken>) -> String {
    let is_ready = u8::from(is_ready(&sentry, &token));
    format!("# TYPE headwater_tower_ready gauge\nheadwater_tower_ready {is_ready}\n")
}
