//! An address's balances and open offers, on a member's word. Nothing is decided by these.

use std::num::NonZeroU32;

use axum::{Extension, Json, extract::State, routing::get};
use futures_util::future::try_join_all;
use headwater_client::api::{Balance, ErrorCode, OffersQuery, OpenOffer};
use headwater_client::service::{Balances, Offer, Offers};
use headwater_format::{Address, Asset, Offered, Unit};
use headwater_http::Seal;
use headwater_http::extract::{self, Query};
use headwater_http::problem::{Problem, Result};
use serde::Deserialize;

use super::{Caller, Routes, ServiceState, Shared};
use crate::incoming::Part;
use crate::turns::Taker;
use crate::verifier::address_of;
use crate::{Node, cursors};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BalancesQuery {
    account: Option<String>,
    sub: Option<NonZeroU32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ListQuery {
    account: Option<String>,
    sub: Option<String>,
    from: Option<String>,
    limit: Option<usize>,
}

pub fn routes() -> Routes {
    Routes::new().route("/v1/balances", get(balances)).route("/v1/offers", get(offers))
}

async fn balances(
    State(service): Shared,
    Extension(grant): Caller,
    Query(query): Query<BalancesQuery>,
) -> Result<Json<Balances>> {
    let (_, address) = service.address(&grant, query.account.as_deref(), query.sub)?;
    service.require_open(address)?;
    let read = async |unit: Unit| {
        let _turn = service.reads.take(Taker::from(&*grant)).await;
        service.balance(address, unit.asset).await.map(|it| unit.sum(it))
    };
    let balances = try_join_all(service.units().await?.into_iter().map(read)).await;
    Ok(Json(Balances { balances: balances.map_err(unanswered)? }))
}

async fn offers(
    State(service): Shared,
    Extension(grant): Caller,
    Query(query): Query<ListQuery>,
) -> Result<Json<Offers>> {
    let (name, part) = service.part(&grant, query.account.as_deref(), query.sub.as_deref())?;
    let address = address_of(part.of(service.accounts[name].address));
    let sealing = service.sealing(&grant, name);
    let seal = sealing.hides().then_some(Seal { key: &sealing.key, address });
    let open = |text: String| {
        let cursor = text.parse::<u128>().ok();
        let cursor = seal.as_ref().map_or(cursor, |seal| Some(seal.open(cursor?)?.into()));
        cursor.ok_or_else(cursors::unreadable)
    };
    let page = &OffersQuery {
        after: query.from.map(open).transpose()?,
        limit: Some(extract::limit(query.limit)?),
        sub_accounts: part == Part::All,
        entries: None,
    };
    if service.core.members.verifier.settled().is_some() {
        return Ok(Json(Offers { offers: Vec::new(), next: None }));
    }
    let _turn = service.reads.take(Taker::from(&*grant)).await;
    let ask = |it: Node| async move { Ok(it.client.offers(&address, page.clone()).await?) };
    let found = service.core.members.ask(ask).await.map_err(unanswered)?;
    let mut offers = Vec::from_iter(found.offers.iter().map(OpenOffer::offered));
    if found.next.is_none() {
        let formers = crate::former_offers::list(&service, address.account(), part).await;
        offers.extend(formers.map_err(unanswered)?);
    }
    let offers = offers.into_iter().map(|it| Offer::new(it, &service.manifest()));
    let close = |next: u128| seal.as_ref().map_or(next, |seal| seal.close(next as u64));
    Ok(Json(Offers { offers: offers.collect(), next: found.next.map(|it| close(it).to_string()) }))
}

impl ServiceState {
    pub(super) async fn balance(&self, address: Address, asset: Asset) -> anyhow::Result<u64> {
        let returned = self.returned_at_end(address, asset).await?;
        let found = self.said_balance(address, asset).await?;
        Ok(returned.iter().fold(found.amount, |sum, it| sum.saturating_add(it.amount)))
    }

    /// Once the firm is paid out, it is as of the last snapshot. Stayers have gone on from there.
    pub(super) async fn said_balance(
        &self,
        address: Address,
        asset: Asset,
    ) -> anyhow::Result<Balance> {
        let members = &self.core.members;
        let ask = |it: Node| async move {
            let said = it.client.in_asset(asset).balance(&address).await?;
            let is_in_life = members.verifier.settled().is_none_or(|last| said.snapshot == last);
            anyhow::ensure!(is_in_life, "it has no balance of the firm's last snapshot");
            Ok(said)
        };
        members.ask(ask).await
    }

    /// Its offers that the settlement has given back, which no round shows.
    pub(super) async fn returned_at_end(
        &self,
        address: Address,
        asset: Asset,
    ) -> anyhow::Result<Vec<Offered>> {
        let Some(last) = self.core.members.verifier.settled() else { return Ok(Vec::new()) };
        let ask = |it: Node| async move {
            let all = it.client.all_offers(&address, false).await?;
            let knows = all.snapshot == last && all.offers.is_empty();
            anyhow::ensure!(knows, "it has yet to see the settlement");
            let returned = all.returned.iter().map(OpenOffer::offered);
            Ok(returned.filter(|it| (it.maker, it.asset) == (address, asset)).collect())
        };
        self.core.members.ask(ask).await
    }
}

fn unanswered(error: anyhow::Error) -> Problem {
    Problem::new(ErrorCode::NotReady, format!("no member gives that just now: {error:#}"))
}
