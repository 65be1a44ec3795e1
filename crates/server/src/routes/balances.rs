//! Who has what, behind the read barrier.

use std::sync::Arc;
use std::time::Duration;

use axum::response::{IntoResponse, Response};
use axum::{Extension, Json, extract::State, routing::get};
use headwater_api::{
    Accounts, AccountsQuery, Balance, BalanceQuery, Barrier, Entries, FanoutPage, Horizon,
    HorizonQuery, MAX_LIMIT, MAX_NAMED_SUBS, OffersQuery, OpenOffer, OpenOffers, OwnerBalance,
    OwnerBalanceQuery, PageQuery, SubEntries, SubEntriesQuery, Unspent,
};
use headwater_format::limits::MAX_NAMED_OFFERS;
use headwater_format::{Address, Asset, PublicKey};
use headwater_head::{ReadValue, Reply, Request};
use headwater_http::Seal;
use headwater_store::Party;
use tokio::time::timeout;

use crate::access::Grant;
use crate::addresses::PathAddress;
use crate::app::{App, Routes, Shared};
use crate::assets::InAsset;
use crate::extract::{self, Path, Query};
use crate::problem::{Problem, Result};

const LEDGER_PATIENCE: Duration = Duration::from_secs(3);

pub fn routes() -> Routes {
    Routes::new()
        .route("/v1/barrier", get(barrier))
        .route("/v1/addresses/{address}/balance", get(balance))
        .route("/v1/addresses/{address}/entries", get(entries))
        .route("/v1/addresses/{address}/sub-accounts/entries", get(sub_entries))
        .route("/v1/addresses/{address}/offers", get(offers))
        .route("/v1/owners/{owner}/balance", get(owner_balance))
        .route("/v1/owners/{owner}/accounts", get(accounts))
        .route("/v1/owners/{owner}/offers", get(owner_offers))
        .route("/v1/owners/{owner}/page", get(fanout_page))
        .route("/v1/pages/{number}", get(page_at))
}

pub fn horizon_route() -> Routes {
    Routes::new().route("/v1/horizon", get(horizon))
}

async fn barrier(State(app): Shared) -> Result<Json<Barrier>> {
    Ok(Json(Barrier { snapshot: app.barrier().await? }))
}

async fn horizon(State(app): Shared, Query(query): Query<HorizonQuery>) -> Result<Json<Horizon>> {
    horizon_of(&app, query.until_ms.unwrap_or(u64::MAX)).await.map(Json)
}

async fn horizon_of(app: &App, until_ms: u64) -> Result<Horizon> {
    app.ask(Request::Horizon { until_ms }, |reply| match reply {
        Reply::Horizon(horizon) => Some(horizon),
        _ => None,
    })
    .await
}

async fn balance(
    State(app): Shared,
    PathAddress(address): PathAddress,
    InAsset(unit, query): InAsset<BalanceQuery>,
) -> Result<Response> {
    let is_whole = query.sub_accounts && !address.is_sub_account();
    let party = if is_whole { Party::Account(address) } else { Party::Address(address) };
    if query.last_saved || query.kept_from.is_some() {
        return Ok(Json(app.saved_balance(party, unit, query.kept_from).await?).into_response());
    }
    let request = match is_whole {
        true => Request::AccountBalance { account: address, asset: unit.asset },
        false => Request::Balance { address, asset: unit.asset },
    };
    let read = app.read(request, |snapshot, value| {
        let ReadValue::Balance { amount, entries } = value else { return None };
        Some((snapshot, amount, entries))
    });
    let ((snapshot, amount, entries), mut returned) = (read.await?, None);
    if is_settled_on(&app, snapshot).await? {
        returned = Some(offered_by(&app, address, party, unit.asset).await?);
    }
    let unit = unit.unless_coin();
    Ok(Json(Balance { snapshot, address, amount, unit, entries, returned }).into_response())
}

/// The sum of the open offers that the party, which is at `address`, has made.
async fn offered_by(app: &App, address: Address, party: Party, asset: Asset) -> Result<u64> {
    let (mut sum, mut after, sub_accounts) = (0, None, party == Party::Account(address));
    loop {
        let request = Request::Offers { address, after, limit: MAX_LIMIT, sub_accounts };
        let read = app.read(request, |_, value| {
            let ReadValue::Offers { offers, next } = value else { return None };
            let own = offers.iter().map(|it| it.entry);
            let own = own.filter(|it| it.asset == asset && party.includes(&it.address));
            Some((own.map(|it| it.amount).sum::<u64>(), next))
        });
        let (part, next) = read.await?;
        (sum, after) = (sum + part, next);
        if after.is_none() {
            return Ok(sum);
        }
    }
}

/// A group's leader answers reads, and may know of a settlement that this node does not.
async fn is_settled_on(app: &App, snapshot: u64) -> Result<bool> {
    horizon_of(app, 0).await.map(|it| it.is_settled && it.snapshot == snapshot)
}

async fn entries(
    State(app): Shared,
    Extension(grant): Extension<Arc<Grant>>,
    PathAddress(address): PathAddress,
    InAsset(unit, PageQuery { after, limit }): InAsset<PageQuery>,
) -> Result<Json<Entries>> {
    let seal = grant.accounts().map(|_| Seal { key: &app.backend.cursor_key, address });
    let (after, limit) = (open_cursor(after, seal.as_ref())?, extract::limit(limit)?);
    app.read(Request::Entries { address, asset: unit.asset, after, limit }, |snapshot, value| {
        let ReadValue::Entries { entries, next } = value else { return None };
        let entries = entries.into_iter().map(|(id, amount)| Unspent { id, amount }).collect();
        let next = next.map(|next| seal.map_or(next.into(), |seal| seal.close(next)));
        Some(Json(Entries { snapshot, entries, next }))
    })
    .await
}

async fn sub_entries(
    State(app): Shared,
    PathAddress(account): PathAddress,
    InAsset(unit, SubEntriesQuery { subs, last_saved }): InAsset<SubEntriesQuery>,
) -> Result<Json<SubEntries>> {
    // A token that is limited to one sub-account must not reach the others.
    if account.is_sub_account() || subs.len() > MAX_NAMED_SUBS {
        let message = format!("name an account, and at most {MAX_NAMED_SUBS} `subs`");
        return Err(Problem::bad_request(message));
    }
    let request = match last_saved {
        true => Request::SavedSubEntries { account, asset: unit.asset, subs },
        false => Request::SubEntries { account, asset: unit.asset, subs },
    };
    app.ask(request, |reply| {
        let (Reply::Read { snapshot, value: ReadValue::SubEntries(lists) }
        | Reply::SavedSubEntries { snapshot, lists }) = reply
        else {
            return None;
        };
        let shown =
            |list: Vec<_>| list.into_iter().map(|(id, amount)| Unspent { id, amount }).collect();
        Some(Json(SubEntries {
            snapshot,
            lists: lists.into_iter().map(|it| it.map(shown)).collect(),
        }))
    })
    .await
}

async fn offers(
    State(app): Shared,
    Extension(grant): Extension<Arc<Grant>>,
    PathAddress(address): PathAddress,
    Query(OffersQuery { after, limit, sub_accounts, entries }): Query<OffersQuery>,
) -> Result<Json<OpenOffers>> {
    let seal = grant.accounts().map(|_| Seal { key: &app.backend.cursor_key, address });
    let (after, limit) = (open_cursor(after, seal.as_ref())?, extract::limit(limit)?);
    let sub_accounts = sub_accounts && !address.is_sub_account();
    let request = match entries {
        None => Request::Offers { address, after, limit, sub_accounts },
        Some(entries) if entries.len() <= MAX_NAMED_OFFERS => {
            Request::NamedOffers { address, entries }
        }
        Some(_) => {
            return Err(Problem::bad_request(format!(
                "`entries` has at most {MAX_NAMED_OFFERS} ids"
            )));
        }
    };
    read_offers(&app, request, seal).await
}

async fn owner_offers(
    State(app): Shared,
    Path(owner): Path<PublicKey>,
    Query(PageQuery { after, limit }): Query<PageQuery>,
) -> Result<Json<OpenOffers>> {
    let (after, limit) = (open_cursor(after, None)?, extract::limit(limit)?);
    read_offers(&app, Request::OffersMadeBy { owner, after, limit }, None).await
}

async fn read_offers(
    app: &App,
    request: Request,
    seal: Option<Seal<'_>>,
) -> Result<Json<OpenOffers>> {
    let shown = |headwater_state::OpenOffer { id, entry, offer }| {
        let unit = app.backend.manifest().unit(entry.asset).unless_coin();
        OpenOffer { entry: id, maker: entry.address, amount: entry.amount, unit, offer }
    };
    let read = app.read(request, |snapshot, value| {
        let ReadValue::Offers { offers, next } = value else { return None };
        let next = next.map(|next| seal.map_or(next.into(), |seal| seal.close(next)));
        let (offers, returned) = (offers.into_iter().map(shown).collect(), Vec::new());
        Some(OpenOffers { snapshot, offers, returned, returned_ms: None, next })
    });
    let mut page = read.await?;
    if !page.offers.is_empty() && is_settled_on(app, page.snapshot).await? {
        page.returned = std::mem::take(&mut page.offers);
        let asking = super::funding::in_turn(app, app.backend.ledger.settled_ms(app.head));
        let asked = timeout(LEDGER_PATIENCE, asking).await;
        page.returned_ms = asked.ok().and_then(|it| it.ok()?);
    }
    Ok(Json(page))
}

fn open_cursor(after: Option<u128>, seal: Option<&Seal>) -> Result<Option<u64>> {
    let open = |after: u128| seal.map_or(after.try_into().ok(), |seal| seal.open(after));
    let unknown = "this member never gave such a token that cursor: start the list again";
    after.map(|after| open(after).ok_or_else(|| Problem::bad_request(unknown))).transpose()
}

async fn owner_balance(
    State(app): Shared,
    Path(owner): Path<PublicKey>,
    InAsset(unit, query): InAsset<OwnerBalanceQuery>,
) -> Result<Response> {
    if query.last_saved || query.kept_from.is_some() {
        return Ok(Json(app.saved_balance(Party::Owner(owner), unit, query.kept_from).await?)
            .into_response());
    }
    app.read(Request::OwnerTotal { owner, asset: unit.asset }, |snapshot, value| {
        let ReadValue::OwnerTotal(amount) = value else { return None };
        Some(
            Json(OwnerBalance { snapshot, owner, amount, unit: unit.unless_coin() })
                .into_response(),
        )
    })
    .await
}

async fn accounts(
    State(app): Shared,
    Path(owner): Path<PublicKey>,
    InAsset(unit, AccountsQuery { after, limit, sub_accounts }): InAsset<AccountsQuery>,
) -> Result<Json<Accounts>> {
    let (after, limit) = (open_cursor(after, None)?, extract::limit(limit)?);
    app.read(
        Request::Accounts { owner, asset: unit.asset, after, limit, sub_accounts },
        |snapshot, value| {
            let ReadValue::Accounts { accounts, next } = value else { return None };
            Some(Json(Accounts { snapshot, accounts, next: next.map(Into::into) }))
        },
    )
    .await
}

async fn fanout_page(
    State(app): Shared,
    Path(owner): Path<PublicKey>,
    InAsset(unit, _): InAsset,
) -> Result<Json<FanoutPage>> {
    read_page(State(app), Request::Page { owner, asset: unit.asset }).await
}

async fn page_at(app: Shared, Path(index): Path<u64>) -> Result<Json<FanoutPage>> {
    read_page(app, Request::PageAt(index)).await
}

async fn read_page(State(app): Shared, request: Request) -> Result<Json<FanoutPage>> {
    app.read(request, |snapshot, value| {
        let ReadValue::Page(page) = value else { return None };
        Some(Json(FanoutPage { snapshot, page }))
    })
    .await
}
