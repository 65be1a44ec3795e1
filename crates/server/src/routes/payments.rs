//! The feed of payments. It is read from the database, at the reader's own pace.

mod places;

use std::{sync::Arc, time::Duration};

use axum::response::{IntoResponse, Response};
use axum::{Extension, Json, extract::State, routing::get};
use headwater_api::{ApiError, ErrorCode, FROM_NOW, HeadMark, Payments, PaymentsQuery};
use headwater_format::limits::MAX_REFERENCE_BYTES;
use headwater_format::{Asset, Manifest, Output};
use headwater_store::{
    self as store, Cursor, Database, Horizon, Lens, Movement, Party, hide_sub_accounts, payment,
};
use tokio::time::{Instant, timeout, timeout_at};

use self::places::{Count, Place};
use crate::access::Grant;
use crate::addresses::PathAddress;
use crate::app::{App, Routes, Shared};
use crate::assets::InAsset;
use crate::extract::{self, Path};
use crate::history::BARRIER_TIMEOUT;
use crate::pages::Held;
use crate::problem::{Problem, Result};

/// A page stops growing once its items list this many addresses, inputs and outputs.
const MAX_PAGE_PARTS: usize = 10_000;
/// Or once it has taken this long.
const PAGE_TIME: Duration = Duration::from_millis(500);
const NEAR_ROUNDS: u64 = 8;
/// In memory. A movement may also have a reference and an offer, and the largest part is an output.
const MOVEMENT_BYTES: usize = 2 * size_of::<Movement>();
const PART_BYTES: usize = size_of::<Output>() + MAX_REFERENCE_BYTES;

pub fn routes() -> Routes {
    let of_address = async |State(app): Shared,
                            Extension::<Arc<Grant>>(grant),
                            PathAddress(address),
                            InAsset::<PaymentsQuery>(unit, mut query)| {
        let is_whole = query.sub_accounts && !address.is_sub_account();
        let party = if is_whole { Party::Account(address) } else { Party::Address(address) };
        query.sub_accounts |= address.is_sub_account();
        feed(&app, party, unit.asset, query, grant.accounts().is_some()).await
    };
    let of_owner = async |State(app): Shared, Path(owner), InAsset(unit, query)| {
        feed(&app, Party::Owner(owner), unit.asset, query, false).await
    };
    let of_all = async |State(app): Shared, InAsset(unit, query)| {
        feed(&app, Party::Everyone, unit.asset, query, false).await
    };
    Routes::new()
        .route("/v1/addresses/{address}/payments", get(of_address))
        .route("/v1/owners/{owner}/payments", get(of_owner))
        .route("/v1/payments", get(of_all))
}

async fn feed(
    app: &App,
    party: Party,
    asset: Asset,
    query: PaymentsQuery,
    is_limited: bool,
) -> Result<Response> {
    let lens = Lens { asset: (!query.all_assets).then_some(asset), offers: query.offers };
    let limit = extract::limit(query.limit)?;
    let deadline = Instant::now() + extract::wait(query.wait_ms.unwrap_or(0))?;
    let mut from = match query.from.as_deref() {
        None => Place::default(),
        Some(FROM_NOW) => Place::start_of(app.barrier_of(party).await? + 1),
        Some(text) => text.parse().map_err(Problem::bad_request)?,
    };
    if is_limited && from.has_position_from(app.backend.plain_cursors_until) {
        let message = "this member never gave such a cursor to a token with `accounts`: go on \
                       from `resume_from`, and skip the items that you have had";
        let error = ApiError::new(ErrorCode::BadRequest, message);
        return Err(error.resuming_from(from.cursor.snapshot).into());
    }
    let (own, mut barrier) = (HeadMark::of(app.head), Barrier::Unasked);
    // An unmarked cursor is known to be another head's only while this one has yet to get there.
    let is_unmarked = from.mark.is_none() && query.from.is_some_and(|text| text.contains('.'));
    let is_beyond = |barrier: &Barrier| from.cursor.snapshot > barrier.horizon(app).saved + 1;
    if is_beyond(&barrier) {
        barrier.pass(app, party).await;
    }
    let is_early = is_unmarked && is_beyond(&barrier);
    if from.mark.is_some_and(|mark| mark != own) || (is_early && barrier.is_passed()) {
        let message =
            "that cursor is of another head: read this one from its start, with no `from`";
        return Err(Problem::new(ErrorCode::Conflict, message));
    }
    if is_early {
        let left = deadline.saturating_duration_since(Instant::now());
        app.wait_past(from.cursor.snapshot - 2, left).await;
        let page = Payments { payments: Vec::new(), next: from.to_string(), caught_up: false };
        return Ok(Json(page).into_response());
    }
    loop {
        let counts = is_limited || from.count.is_some();
        let (mut found, at) = read_page(app, party, (from, counts), limit, &mut barrier).await?;
        found.movements.retain_mut(|movement| lens.show(movement));
        if !query.sub_accounts {
            hide_sub_accounts(&mut found.movements);
        }
        // A place that this member has yet to save comes back as it was.
        let is_read = from.cursor.snapshot <= at.saved;
        let count = if is_read { counts.then(|| Count::of(party)) } else { from.count };
        let place = move |cursor| Place { cursor, count, mark: Some(own) };
        let left = deadline.saturating_duration_since(Instant::now());
        if !found.movements.is_empty() || left.is_zero() || app.is_stopping() {
            found.caught_up &= barrier.is_passed();
            let manifest = app.backend.manifest();
            return app
                .write_page(found, move |it| Json(page(it, &manifest, place)).into_response())
                .await;
        }
        let (next, caught_up) = (found.next, found.caught_up);
        drop(found);
        from = place(next);
        if caught_up {
            let topics = app.backend.db.topics_of_party(party);
            let next = app.wait_for_more(topics, from.cursor.snapshot, left).await;
            from.cursor = from.cursor.max(Cursor::start_of(next));
        }
    }
}

/// It takes a round, so only a page that gets to the end waits for it.
enum Barrier {
    Unasked,
    /// None in a stall.
    Asked(Option<u64>),
}

impl Barrier {
    /// False if it has been asked for before.
    async fn pass(&mut self, app: &App, party: Party) -> bool {
        let is_first = matches!(self, Self::Unasked);
        if is_first {
            *self = Self::Asked(
                timeout(BARRIER_TIMEOUT, app.barrier_of(party)).await.ok().and_then(Result::ok),
            );
        }
        is_first
    }

    fn is_passed(&self) -> bool {
        matches!(self, Self::Asked(Some(_)))
    }

    fn horizon(&self, app: &App) -> Horizon {
        let passed = if let Self::Asked(Some(saved)) = self { *saved } else { 0 };
        Horizon { saved: app.saved().max(passed), settled: false }
    }
}

/// In several short turns, between which other readers have theirs. It gives the last horizon too.
async fn read_page(
    app: &App,
    party: Party,
    (from, counts): (Place, bool),
    limit: usize,
    barrier: &mut Barrier,
) -> Result<(Held<store::Payments>, Horizon)> {
    let read = async |from: Place, limit, at| {
        let read = move |db: &Database| {
            let page = match counts {
                true => from.counted_page(db, party, limit, at)?,
                false => Some(db.turn_of_payments(party, from.cursor, limit, at)?),
            };
            Ok(page.map(fitting))
        };
        let Held { page, room } = app.read_page(read, |it| it.as_ref().map_or(0, bytes_of)).await?;
        let page = page.ok_or_else(|| Problem::bad_request("this feed never gave that cursor"))?;
        Result::Ok(Held { page, room })
    };
    // A reader at the end would read in vain before the barrier.
    if from.cursor.snapshot.saturating_add(NEAR_ROUNDS) > app.saved() {
        barrier.pass(app, party).await;
    }
    let (mut deadline, mut at) = (Instant::now() + PAGE_TIME, barrier.horizon(app));
    let mut page = read(from, limit, at).await?;
    loop {
        if page.caught_up && barrier.pass(app, party).await {
            let read_through = std::mem::replace(&mut at, barrier.horizon(app)).saved;
            (page.caught_up, deadline) = (at.saved <= read_through, Instant::now() + PAGE_TIME);
        }
        let has_all = page.movements.len() >= limit || is_full(&page);
        if page.caught_up || has_all || Instant::now() >= deadline {
            return Ok((page, at));
        }
        let from = Place { cursor: page.next, count: counts.then(|| Count::of(party)), ..from };
        let reading = read(from, limit - page.movements.len(), at);
        let more = match page.movements.is_empty() {
            true => Ok(reading.await),
            false => timeout_at(deadline + PAGE_TIME, reading).await,
        };
        // The next page meets any hole again, and reports it.
        let Ok(Ok(Held { page: more, room })) = more else { return Ok((page, at)) };
        page.room.add(room);
        page.movements.extend(more.movements);
        (page.next, page.caught_up) = (more.next, more.caught_up);
    }
}

fn parts(movement: &Movement) -> usize {
    movement.kind.listed().max(1)
}

fn is_full(page: &store::Payments) -> bool {
    page.movements.iter().map(parts).sum::<usize>() >= MAX_PAGE_PARTS
}

pub(super) fn bytes_of(page: &store::Payments) -> usize {
    let listed: usize = page.movements.iter().map(|it| it.kind.listed()).sum();
    page.movements.capacity() * MOVEMENT_BYTES + listed * PART_BYTES
}

/// Up to the item that fills a page.
fn fitting(mut found: store::Payments) -> store::Payments {
    let mut sum = 0;
    let fitting = found.movements.iter().take_while(|movement| {
        let has_room = sum < MAX_PAGE_PARTS;
        sum += parts(movement);
        has_room
    });
    cut(fitting.count(), &mut found);
    found
}

fn cut(count: usize, found: &mut store::Payments) {
    if let Some(left_out) = found.movements.split_off(count).first() {
        (found.next, found.caught_up) = (left_out.cursor, false);
    }
    found.movements.shrink_to_fit();
}

fn page(
    mut found: store::Payments,
    manifest: &Manifest,
    place: impl Fn(Cursor) -> Place,
) -> Payments {
    let mut sum = 0;
    let fitting = found.movements.iter().take_while(|movement| {
        sum += parts(movement);
        sum <= MAX_PAGE_PARTS
    });
    cut(fitting.count(), &mut found);
    let written = |cursor| place(cursor).to_string();
    let payments = found.movements.into_iter().map(|it| payment(it, manifest, written)).collect();
    let next = place(found.next).to_string();
    Payments { payments, next, caught_up: found.caught_up }
}
