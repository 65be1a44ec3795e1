//! Writes the member's payout by account into the data folder, once the main ledger has paid it.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use headwater_files::Payout;
use headwater_format::{Address, Asset, Entry, EntryId, PublicKey, Unit};
use headwater_head::{ReadValue, Reply, Request};
use headwater_http::retry::{Retry, jittered};
use headwater_ledger_net::HeadStatus;
use headwater_server::{Backend, Call};
use headwater_threads::blocking;
use tokio::sync::oneshot;
use tokio::time::sleep;
use tracing::info;

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
const PAGE_ACCOUNTS: usize = 1000;

pub async fn write_once_settled(backend: Backend, owner: PublicKey) {
    while !matches!(ask(&backend, Request::Status).await, Ok(Reply::Status(it)) if it.condition.has_ended())
    {
        sleep(jittered(CHECK_INTERVAL)).await;
    }
    let mut retry = Retry::new("the payout's file", CHECK_INTERVAL);
    // The coin's comes last, so whoever sees that file has them all.
    for unit in backend.manifest().units().iter().rev() {
        while retry.check(write(&backend, owner, unit).await).await.is_none() {}
    }
}

async fn write(backend: &Backend, owner: PublicKey, unit: &Unit) -> Result<()> {
    let life = backend.manifest().life();
    let is_paid = |it: &HeadStatus| {
        it.settled_height.is_some()
            || it.lives.as_ref().is_some_and(|it| it.ending_of(life).is_some())
    };
    let settled = backend.ledger.head(life).await?.filter(is_paid);
    let Some(settled) = settled else { bail!("the ledger does not show the head as settled") };
    // A firm that has left is paid by a page, as any other owner is.
    let Some(member) = settled.manifest.member_funded_by(&owner) else { return Ok(()) };
    let (header, asset) = (&settled.certificate.header, unit.asset);
    let (mut accounts, mut after) = (Vec::new(), None);
    loop {
        let request =
            Request::Accounts { owner, asset, after, limit: PAGE_ACCOUNTS, sub_accounts: true };
        let reply = ask(backend, request).await?;
        let Reply::Read { snapshot, value: ReadValue::Accounts { accounts: page, next } } = reply
        else {
            bail!("the member cannot list its accounts at the final snapshot");
        };
        ensure!(snapshot == header.number, "the member does not have the final snapshot");
        accounts.extend(page);
        after = next;
        if after.is_none() {
            break;
        }
    }
    // An offer that is open at the close goes back to its maker.
    let mut offered = offered(backend, owner, asset).await?;
    for account in &mut accounts {
        account.amount += offered.remove(&account.address).unwrap_or(0);
    }
    accounts.extend(offered.into_iter().map(|(address, amount)| Entry { amount, address, asset }));
    let amount = header.totals(asset).member_totals.get(member).copied().unwrap_or(0);
    let payout = Payout {
        snapshot: header.number,
        accounts,
        total: Entry { amount, address: Address::owner_only(owner), asset },
        ledger_entry: (amount > 0).then(|| EntryId::of_member_payout(life, member, asset)),
        unit: unit.unless_coin(),
    };
    let path = backend.data_dir.join(Payout::file_name(payout.unit.as_ref().map(|it| &*it.code)));
    let file = path.display().to_string();
    blocking(move || payout.write(&path)).await?;
    info!(file, amount, "wrote the payout by account");
    Ok(())
}

async fn offered(
    backend: &Backend,
    owner: PublicKey,
    asset: Asset,
) -> Result<BTreeMap<Address, u64>> {
    let (mut sums, mut after) = (BTreeMap::new(), None);
    loop {
        let reply =
            ask(backend, Request::OffersMadeBy { owner, after, limit: PAGE_ACCOUNTS }).await?;
        let Reply::Read { value: ReadValue::Offers { offers, next }, .. } = reply else {
            bail!("the member cannot list its offers at the final snapshot");
        };
        for entry in offers.iter().map(|it| it.entry).filter(|it| it.asset == asset) {
            *sums.entry(entry.address).or_default() += entry.amount;
        }
        after = next;
        if after.is_none() {
            return Ok(sums);
        }
    }
}

async fn ask(backend: &Backend, request: Request) -> Result<Reply> {
    let (reply, replied) = oneshot::channel();
    let _ = backend.calls.send(Call::Request { request, reply }).await;
    Ok(replied.await?)
}
