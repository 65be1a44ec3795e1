//! What the wallet has paid, and what has come in.

use std::time::Duration;

use axum::{Extension, Json, extract::State, routing::get};
use headwater_book::{Kind, Order, Place};
use headwater_client::api::{ApiError, ErrorCode, FROM_NOW};
use headwater_format::Address;
use headwater_http::extract::{self, Query};
use headwater_http::problem::{Problem, Result};
use headwater_store::{Cursor, Lens};
use serde::{Deserialize, Serialize};
use serde_with::skip_serializing_none;
use tokio::time::timeout;

use super::{Caller, Routes, Shared, stopping, unreadable};
use crate::cursors::Asked;
use crate::ended::Reader;
use crate::incoming::{Feed, Incoming, Places, first_kept};
use crate::partner::is_stopped;
use crate::questions::api_error;
use crate::report::PaymentJson;

/// How long a list waits for the book to be read to its end.
const READ_PATIENCE: Duration = Duration::from_secs(2);
/// And for the partner's word on an id that reads `stopped`. That partner's list may wait for this one.
const PARTNER_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ListQuery {
    from: Option<String>,
    limit: Option<usize>,
    #[serde(default)]
    pending: bool,
    asset: Option<String>,
    #[serde(default)]
    all_assets: bool,
    #[serde(default)]
    offers: bool,
}

#[skip_serializing_none]
#[derive(Serialize)]
struct List {
    payments: Vec<PaymentJson>,
    next: Option<String>,
    caught_up: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct IncomingQuery {
    account: Option<String>,
    sub: Option<String>,
    from: Option<String>,
    limit: Option<usize>,
    wait_ms: Option<u64>,
    asset: Option<String>,
    #[serde(default)]
    all_assets: bool,
    #[serde(default)]
    offers: bool,
}

#[derive(Serialize)]
struct IncomingPage {
    payments: Vec<Incoming>,
    next: String,
    caught_up: bool,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    left_out: Vec<Address>,
}

pub fn routes() -> Routes {
    Routes::new().route("/v1/payments", get(list))
}

pub fn incoming_routes() -> Routes {
    Routes::new().route("/v1/incoming", get(list_incoming))
}

async fn list(State(service): Shared, Query(query): Query<ListQuery>) -> Result<Json<List>> {
    let (limit, head) = (extract::limit(query.limit)?, service.core.members.head);
    let lens = service.lens(query.asset.as_deref(), query.all_assets, query.offers).await?;
    let verifier = &service.core.members.verifier;
    if query.pending {
        let found =
            service.inspect(move |wallet| wallet.list_pending(limit, |it| shows(lens, it))).await?;
        let found = found.ok_or_else(|| service.explain_catching_up())?;
        let payments: Vec<_> = found
            .into_iter()
            .map(|(task, it)| PaymentJson::new(Some(task.id), &it, verifier))
            .collect::<std::result::Result<_, _>>()?;
        return Ok(Json(List { caught_up: payments.len() < limit, payments, next: None }));
    }
    let asked = Asked { lens, sub_accounts: false };
    let (from, has_had_all) = asked.take_off(query.from.as_deref().unwrap_or("0"))?;
    let reader = Reader::read(from, head)?;
    if !has_had_all {
        return Err(Asked::read_again(reader.start).into());
    }
    let look = || {
        let (failures, mut reader) = (service.failures.clone(), reader.clone());
        service.inspect(move |wallet| -> Result<_> {
            let mut failures = failures.lock();
            failures.catch_up(wallet).map_err(unreadable)?;
            reader.find_place(&failures, head)?;
            let first = reader.place;
            let found = wallet.list(first, limit).map_err(unreadable)?;
            Ok((reader, found, wallet.list_sources(first), wallet.gap_in_list(first)))
        })
    };
    let mut unasked = service.unasked.subscribe();
    let first_unasked = *unasked.borrow();
    // Reading the book takes the read barrier, which a full page has no use for.
    let (mut seen, is_read) = match look().await? {
        Ok(seen @ (_, _, Some(_), None)) if seen.1.len() == limit => (seen, false),
        _ => {
            let is_read = service.read_book(READ_PATIENCE).await?;
            (look().await??, is_read)
        }
    };
    // A reader gets each id only once, so the partner should first say if it knows better.
    if let Some(&(last, ..)) = seen.1.iter().rfind(|it| is_stopped(&it.2))
        && first_unasked.is_some_and(|it| it <= last)
    {
        _ = timeout(PARTNER_PATIENCE, unasked.wait_for(|it| it.is_none_or(|it| it > last))).await;
        seen = look().await??;
    }
    let (mut reader, mut found, sources, gap) = seen;
    let is_listed = sources.is_some();
    if let Some(sources) = sources {
        reader = reader.meet(&sources, head)?;
    }
    if let Some((last, first_kept)) = gap {
        found.retain(|(place, ..)| place.snapshot <= last);
        if found.is_empty() && is_listed {
            reader.place = Place { snapshot: first_kept, ..Place::FIRST };
            let again = format!("{}{asked}", reader.write(head));
            let message = format!(
                "ids may have ended before snapshot {first_kept} in history that this wallet lacks: \
                 ask its partner, or go on without them with from={again}"
            );
            return Err(ApiError::new(ErrorCode::Pruned, message).resuming_from(again).into());
        }
    }
    let caught_up = gap.is_none() && is_read && found.len() < limit;
    if let Some((last, ..)) = found.last() {
        reader.advance(last.next(), &service.failures.lock());
    }
    let payments: Vec<_> = found
        .into_iter()
        .filter(|it| it.2.order.as_ref().is_none_or(|it| shows(lens, it)))
        .map(|(_, id, it)| PaymentJson::new(id, &it, verifier))
        .collect::<std::result::Result<_, _>>()?;
    let next = Some(format!("{}{asked}", reader.write(head)));
    Ok(Json(List { payments, next, caught_up }))
}

fn shows(lens: Lens, order: &Order) -> bool {
    lens.asset.is_none_or(|it| it == order.output.asset)
        && (lens.offers || matches!(order.kind(), Kind::Payment | Kind::Withdrawal))
}

async fn list_incoming(
    State(service): Shared,
    Extension(grant): Caller,
    Query(query): Query<IncomingQuery>,
) -> Result<Json<IncomingPage>> {
    let (name, part) = service.part(&grant, query.account.as_deref(), query.sub.as_deref())?;
    let lens = service.lens(query.asset.as_deref(), query.all_assets, query.offers).await?;
    let (limit, wait) = (extract::limit(query.limit)?, extract::wait(query.wait_ms.unwrap_or(0))?);
    let members = &service.core.members;
    // A customer's own reading credits nobody.
    let is_firms = service.sub_accounts.origin(&grant).is_none();
    let (account, token) = (service.accounts[name].address, grant.token());
    let feed = Feed::of(&service, name, part, lens).await.map_err(no_feed)?;
    let feed = feed.for_caller(grant.as_ref().into(), service.sealing(&grant, name));
    let mut places = match query.from.as_deref() {
        None => Places::new(Cursor::default(), []),
        Some(FROM_NOW) => {
            let now = members.newest_saved().await.map_err(no_feed)?;
            Places::new(Cursor::start_of(now + 1), [])
        }
        Some(cursor) => feed.places_in(cursor)?,
    };
    feed.meet(&mut places);
    let page = feed.read(&mut places, limit, wait).await;
    let has_passed_some =
        page.iter().flat_map(|it| &it.payments).any(|it| places.may_have_had(&it.address, it.at));
    if is_firms {
        let given = page.as_ref().ok().filter(|_| !has_passed_some);
        service.feed_lags.note((account, token), (part, lens), given);
    }
    let page = match page {
        Ok(page) => page,
        Err(error) => return Err(offer_what_is_kept(error, places, &feed)),
    };
    if has_passed_some {
        places.accept_strangers();
        let again = feed.cursor(&places);
        let message = format!(
            "that cursor went past payments to a former address that was not in the feed then: to get \
             them, go on with from={again}, and credit each `entry` only once"
        );
        return Err(ApiError::new(ErrorCode::Conflict, message).resuming_from(again).into());
    }
    places.advance(&feed.sources, page.next);
    let next = feed.cursor(&places);
    let caught_up = page.caught_up;
    let unlisted = service.core.inspect_book(move |it| it.unlisted_formers(account));
    let unlisted = unlisted.await.ok_or_else(stopping)?;
    let left_out = [feed.left_out, unlisted].concat();
    Ok(Json(IncomingPage { payments: page.payments, next, caught_up, left_out }))
}

/// A reader that only lacks old payments to one address would get others twice from `history_from`.
fn offer_what_is_kept(error: anyhow::Error, mut places: Places, feed: &Feed) -> Problem {
    let kept = first_kept(&error).filter(|it| *it <= places.furthest());
    let Some((kept, mut gone)) = kept.zip(api_error(&error).cloned()) else {
        return no_feed(error);
    };
    places.advance(&feed.sources, kept);
    let again = feed.cursor(&places);
    gone.message = format!(
        "an address that this cursor has not kept up with may have been paid before snapshot {}, and \
         that history is gone: go on with from={again}, without those",
        kept.snapshot
    );
    gone.resuming_from(again).into()
}

pub(super) fn no_feed(error: anyhow::Error) -> Problem {
    match api_error(&error) {
        Some(error) if matches!(error.code, ErrorCode::Conflict | ErrorCode::Pruned) => {
            error.clone().into()
        }
        _ => Problem::new(ErrorCode::NotReady, format!("there is no feed just now: {error:#}")),
    }
}
