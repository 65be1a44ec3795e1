//! What commands, wallets and books make of a stay.
//!
//! The tests sign each stay themselves, so that they can stop at any block, and play lying stayers.

mod books;
mod exits;
mod money;
mod payouts;
mod rejections;
mod restores;
mod wallets;

use std::path::PathBuf;

use anyhow::{Context, Result};
use headwater_devnet::Spec;
use headwater_files::write_key;
use headwater_format::limits::{FINALITY_BLOCKS, MIN_WINDOW_BLOCKS};
use headwater_format::{
    Address, Asset, Certificate, Entry, HeadView, Manifest, Operation, PublicKey, SecretKey, Stay,
    Stayers, Unit,
};
use headwater_guard::pay_for;
use headwater_ledger_net::{BY_HAND_BLOCK_MS, Views};
use serde_json::Value;

use crate::support::*;

const EUR: Asset = Asset(1);
/// The last of three members, whom the others leave out.
const LOST: usize = 2;

fn with_euros(members: usize) -> Spec {
    let assets = vec![Unit { asset: EUR, code: "EUR".into(), decimals: 2 }];
    Spec { assets, ..spec(members) }
}

async fn with_money(spec: Spec) -> Result<Net> {
    let net = Net::funded(spec).await;
    let all = Vec::from_iter(net.plan().members().map(|it| (it.id, DEPOSIT)));
    net.deposit_in(&[EUR], &all).await?;
    Ok(net)
}

/// A key with coin on the main ledger, which is also in the file `name` of each member's folder.
async fn funded_key(net: &Net, name: &str) -> Result<SecretKey> {
    let key = SecretKey::generate();
    let entry = Entry::new(10_000_000, Address::owner_only(key.public()));
    net.ledger_admin()?.faucet(&[entry; 4]).await?;
    net.plan().members().try_for_each(|it| write_key(&net.folder(it.id).join(name), &key))?;
    Ok(key)
}

async fn newest_view(net: &Net, fuel: PublicKey) -> Result<HeadView> {
    let views = Views::new(net.ledger_client(), &net.plan().manifests[0], fuel);
    Ok(views.following_stays().look().await?)
}

async fn offer(net: &Net, operation: Operation, closer: Option<&SecretKey>) -> Result<()> {
    let fuel = SecretKey::generate();
    let fee = net.plan().spec.terms.dispute_fee;
    net.ledger_admin()?.faucet(&[Entry::new(fee, Address::owner_only(fuel.public()))]).await?;
    let view = newest_view(net, fuel.public()).await?;
    let body = pay_for(operation, fee, &view.fuel).context("it has fuel")?;
    net.ledger_client().offer(&body.sign([&fuel].into_iter().chain(closer))).await?;
    Ok(())
}

async fn newest_manifest(net: &Net) -> Result<Manifest> {
    let newest = net.ledger_client().newest_life(net.plan().manifests[0].head_id()).await?;
    Ok(newest.context("it is open")?.newest_manifest())
}

/// Closes on `last`, and lands a stay without the founders `gone`. Blocks are by hand from then on.
async fn land_stay(net: &Net, last: &Certificate, gone: &[usize]) -> Result<Manifest> {
    let (admin, plan, old) = (net.ledger_admin()?, net.plan(), &newest_manifest(net).await?);
    admin.set_block_ms(BY_HAND_BLOCK_MS).await?;
    let (key, certificate) = (&plan.member(member(0)).head_key, Some(last.clone()));
    offer(net, Operation::Close { head: old.life(), by: key.public(), certificate }, Some(key))
        .await?;
    admin.mine(1 + MIN_WINDOW_BLOCKS).await?;

    let place_of = |it: &usize| old.member_funded_by(&net.address(member(*it)).owner);
    let stayers = Stayers::without(old, &Vec::from_iter(gone.iter().filter_map(place_of)));
    let on_ledger = newest_view(net, key.public()).await?.head.context("it is open")?;
    let (next, header) = on_ledger.next_life(old, &stayers)?;
    let keys = || plan.members().filter(|it| next.member_of(&it.head_key.public()).is_some());
    let consents = keys().map(|it| stayers.consent(old, &it.funds_key)).collect();
    let signatures = keys().map(|it| header.signed_by(&it.head_key)).collect();
    let certificate = Certificate { header, signatures, unpaid: on_ledger.certificate.unpaid };
    let stay = Stay { life: old.life(), stayers, consents, certificate };
    offer(net, Operation::Stay(stay.into()), None).await?;
    admin.mine(1).await?;
    Ok(next)
}

/// Blocks come by themselves again.
async fn make_final(net: &Net) -> Result<()> {
    net.ledger_admin()?.mine(FINALITY_BLOCKS).await?;
    net.ledger_admin()?.set_block_ms(net.plan().spec.ledger.block_ms).await?;
    Ok(())
}

async fn wait_for_life(net: &Net, next: &Manifest) -> Result<()> {
    let first = next.beginning().context("a stay made it")?.first_signed();
    for it in net.plan().members().filter(|it| next.member_of(&it.head_key.public()).is_some()) {
        net.wait_for_status(it.id, |status| status.saved >= first).await;
        net.wait_until_saving(it.id).await?;
    }
    Ok(())
}

/// The members `gone` vanish. Returns once the others save again.
async fn stay(net: &Net, gone: &[usize]) -> Result<Manifest> {
    let last = net.client(member(0))?.latest_snapshot().await?;
    gone.iter().for_each(|&it| net.member(member(it)).kill());
    let next = land_stay(net, &last, gone).await?;
    make_final(net).await?;
    wait_for_life(net, &next).await?;
    Ok(next)
}

async fn on_ledger(net: &Net, owner: PublicKey, asset: Asset) -> Result<u64> {
    let entries = net.ledger_client().all_entries(&Address::owner_only(owner), asset).await?;
    Ok(entries.iter().map(|it| it.entry.amount).sum())
}

/// A member's folder, where commands run with the main ledger.
struct Desk {
    folder: PathBuf,
    ledger: String,
    node: String,
}

impl Desk {
    fn of(net: &Net, index: usize) -> Self {
        let url = net.plan().member(member(index)).api_url();
        Self {
            folder: net.folder(member(index)),
            ledger: format!("--ledger {}", net.plan().ledger_url()),
            node: format!("--url {url} --token-file token"),
        }
    }

    fn run(&self, command: &str) -> Result<Value, String> {
        try_run(&self.folder, &format!("{command} {}", self.ledger))
    }

    /// With the member's node, and the head's first manifest unless the command names another.
    fn ask(&self, command: &str) -> Result<Value, String> {
        self.run(&format!("{command} {}", self.node))
    }

    fn in_background(&self, command: &str) -> impl Future<Output = Result<Value, String>> + use<> {
        let (folder, command) = (self.folder.clone(), format!("{command} {}", self.ledger));
        let running = tokio::task::spawn_blocking(move || try_run(&folder, &command));
        async { running.await.unwrap() }
    }
}

#[track_caller]
fn assert_says(outcome: Result<Value, String>, with: &str) {
    let error = outcome.unwrap_err();
    assert!(error.contains(with), "it said {error:?}, without {with:?}");
}
