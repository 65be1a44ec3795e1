//! Takes back the wallet's offers once they have lapsed. The head moves nothing by itself.
//!
//! It goes by a member's list, so it needs no memory, and also finds what a command or partner made.

use std::time::Duration;

use anyhow::{Context, Result};
use headwater_book::{Action, Kind, Order, Request, Standing, Task};
use headwater_client::api::{MAX_LIMIT, OffersQuery};
use headwater_format::{Address, Offered};
use headwater_http::Pages;
use tokio::time::{Instant, sleep, timeout_at};
use tracing::debug;

use crate::core::Wallet;
use crate::state::ServiceState;
use crate::{Node, Time};

pub const ID_PREFIX: &str = "headwater.lapsed.";
const INTERVAL: Duration = Duration::from_secs(1);
/// With very many open offers, it rests this many times as long as their list has taken.
const REST_FACTOR: u32 = 10;
const SECOND_OPINION_PASSES: usize = 3;
const PATIENCE: Duration = Duration::from_secs(10);

/// Ends when the core does.
pub async fn take_back_all(service: &ServiceState) -> Option<()> {
    tokio::select! {
        ended = take_back_in_each_block(service) => ended,
        ended = crate::former_offers::warn_of_all(service) => ended,
    }
}

async fn take_back_in_each_block(service: &ServiceState) -> Option<()> {
    let (mut done_at, mut passes) = (None, 0);
    loop {
        sleep(INTERVAL).await;
        let look = |it: &mut Wallet| {
            (it.standing() == Standing::Current && !it.is_settled()).then(|| it.height())
        };
        let Some(height) = service.core.inspect(look).await?.filter(|it| Some(*it) != done_at)
        else {
            continue;
        };
        // The member in use may hide offers, so now and then the next of all is asked too.
        passes += 1;
        let other = (passes % SECOND_OPINION_PASSES == 0)
            .then(|| passes / SECOND_OPINION_PASSES % service.core.members.count());
        for account in service.accounts.values() {
            for node in [None].into_iter().chain(other.map(Some)) {
                if let Err(why) = take_back(service, account.address, height, node).await {
                    debug!("lapsed offers wait for the next block: {why:#}");
                }
            }
        }
        done_at = Some(height);
    }
}

/// With no `node`, it goes by the member in use.
async fn take_back(
    service: &ServiceState,
    account: Address,
    height: u64,
    node: Option<usize>,
) -> Result<()> {
    let core = &service.core;
    let ending = core.inspect(|it| it.offers_being_ended()).await.context("stopping")?;
    let mut query = OffersQuery { limit: Some(MAX_LIMIT), sub_accounts: true, ..<_>::default() };
    // It keeps no page, and rests after each.
    let mut pages = Pages::longer(16);
    loop {
        let (began, asked) = (Instant::now(), &query);
        let ask = |it: Node| async move { Ok(it.client.offers(&account, asked.clone()).await?) };
        let page = match node {
            None => core.members.ask(ask).await?,
            Some(index) => {
                core.members.status_of(index).await?;
                timeout_at(began + PATIENCE, ask(core.members.node(index))).await??
            }
        };
        let rest = REST_FACTOR * began.elapsed();
        let own = page
            .offers
            .iter()
            .filter(|it| account.covers(&it.maker) && !ending.contains(&it.entry));
        let own = Vec::from_iter(own.map(|it| it.offered()));
        let requests =
            core.inspect(move |it| requests(it, own, height)).await.context("stopping")?;
        let deadline = Instant::now() + PATIENCE;
        for ticket in core.request(requests).await.context("stopping")? {
            if let Some(decided) = ticket.decided {
                let _ = timeout_at(deadline, decided).await.context("the head is slow")?;
            }
        }
        query.after = pages.turn(page.offers.len(), page.next)?;
        if query.after.is_none() {
            return Ok(());
        }
        sleep(rest).await;
    }
}

/// The id has the height, so that a liar's false terms do not use it up for good.
fn requests(wallet: &Wallet, offers: Vec<Offered>, height: u64) -> Vec<Request> {
    let created_at_ms = Some(wallet.own_date_ms());
    let request = |offered: Offered| {
        let order = Order::ending(offered, Kind::Retract, None, Vec::new()).ok()?;
        let id = (order.first_height()? <= height)
            .then(|| format!("{ID_PREFIX}{}.{height}", offered.entry))?;
        Some(Request { created_at_ms, ..Request::new(id, Action::Pay(order)) })
    };
    offers.into_iter().filter_map(request).collect()
}

/// Releases up to 0.10.0 dated a take-back by the wallet's own clock. While that one waits for its date,
/// no other is made.
pub fn is_dated_ahead(task: &Task) -> bool {
    task.id.starts_with(ID_PREFIX) && task.created_at_ms > Some(Time::now().0)
}

#[test]
fn a_take_back_is_dated_by_the_heads_clock() {
    use headwater_format::{Asset, Offer};
    let (mut wallet, maker, _folder) = crate::core::crowding::new_wallet();
    wallet.handle(0, headwater_book::Event::Clock { time_ms: 7000 }).unwrap();
    let offer = Offer { taker: maker.sub_account(1), price: None, until: Some(5) };
    let lapsed = Offered { entry: <_>::default(), maker, asset: Asset::COIN, amount: 9, offer };
    assert_eq!(requests(&wallet, vec![lapsed], 100)[0].created_at_ms, Some(7001));
}
