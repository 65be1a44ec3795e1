//! `ledger pay`. It keeps no journal, as the ledger takes only one payment under an id.

mod old_fuel;
mod order;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use headwater_files::{read_key, read_manifest};
use headwater_format::{
    Address, Entry, HeadAddress, HeadId, HeadView, Invalid, LedgerId, SecretKey, Transfer,
};
use headwater_guard::{dearer, fuel_plan, priced};
use headwater_ledger_net::{LedgerClient, LedgerError, OfferError, Stamp, TransferStatus, Views};
use serde_json::json;

use super::client::{
    Addresses, AssetArg, LEDGER_TIMEOUT, addresses, amount, amount_in, payment_id,
};
use super::deposit::{VALID_BLOCKS, has_expired};
use super::prepared::{Prepared, Purpose};
use crate::output::Output;
use order::{Order, Paid};

pub use old_fuel::require_no_head;
pub use order::mark_of_id;

const RUN_AGAIN: &str = "run the same command again, which cannot pay twice";

#[derive(clap::Args)]
pub struct Args {
    /// The payee's address, or several with commas between. Each gets all the amounts.
    #[arg(value_parser = addresses)]
    to: Addresses,
    /// Each makes an entry.
    #[arg(value_parser = amount, required_unless_present_any = ["fuel", "old_fuel"])]
    amounts: Vec<String>,
    #[command(flatten)]
    asset: AssetArg,
    /// Instead of amounts: what a new fuel key needs in the head of --manifest, in the entries that it needs.
    #[arg(long, conflicts_with_all = ["amounts", "asset"])]
    fuel: bool,
    /// Instead of amounts: all the coin of a fuel key that the head of --manifest no longer needs.
    #[arg(long, conflicts_with_all = ["amounts", "asset", "fuel"])]
    old_fuel: bool,
    /// For --fuel and --old-fuel.
    #[arg(long, env = "HEADWATER_MANIFEST", value_name = "FILE", default_value = "manifest.json")]
    manifest: PathBuf,
    /// Your name for this payment. The ledger takes only one under it from this key.
    #[arg(long, value_parser = payment_id)]
    id: String,
    /// The secret key whose own address pays.
    #[arg(long, env = "HEADWATER_KEY_FILE", value_name = "FILE")]
    #[arg(required_unless_present = "prepare")]
    key: Option<PathBuf>,
    /// Send nothing: write the payment to this file, for `headwater sign`. It needs no key.
    #[arg(long, value_name = "FILE", requires = "from")]
    prepare: Option<PathBuf>,
    /// The address of the key that is offline, as `headwater keygen` printed it.
    #[arg(long, value_name = "ADDRESS", requires = "prepare")]
    from: Option<HeadAddress>,
    /// A prepared payment can be sent for this many blocks.
    #[arg(long, default_value_t = 540, requires = "prepare", value_parser = clap::value_parser!(u32).range(1..))]
    valid_blocks: u32,
    /// The main ledger's fee, in the coin [default: what the last block needed, if that is small
    /// beside the amount, or else the least].
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    fee: Option<u64>,
    /// Stop waiting after this many seconds [default: 3600].
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u32>,
}

/// Where the next try comes from.
enum Source<'a> {
    Key(&'a SecretKey),
    Signed(&'a Transfer),
}

enum Step {
    Waits(&'static str),
    Final(Transfer),
}

pub async fn run(args: Args, ledger: &LedgerClient, out: Output) -> Result<()> {
    args.amounts.iter().try_for_each(|it| args.asset.check_usage(Some(it)))?;
    within(args.timeout.map(|it| Duration::from_secs(it.into())), async {
        let Some((file, from)) = args.prepare.as_ref().zip(args.from) else {
            let key = read_key(args.key.as_ref().context("give --key")?)?;
            let order = args.order(Address::owner_only(key.public()), ledger).await?;
            return pay(&order, Source::Key(&key), ledger, out).await;
        };
        let from = from.plain();
        ensure!(from == Address::owner_only(from.owner), "--from: give a key's own address");
        let order = args.order(from, ledger).await?;
        prepare(&order, file, args.valid_blocks.into(), ledger, out).await
    })
    .await
}

/// For a file that was signed offline.
pub async fn send(
    (ledger_id, from, id): (LedgerId, Address, &str),
    transfer: &Transfer,
    ledger: &LedgerClient,
    timeout: Option<Duration>,
    out: Output,
) -> Result<()> {
    let paid = Paid::Entries(order::payees(transfer, from));
    let order = Order { ledger: ledger_id, from, id: id.into(), paid, fee: None, is_offline: true };
    within(timeout, pay(&order, Source::Signed(transfer), ledger, out)).await
}

async fn within(timeout: Option<Duration>, work: impl Future<Output = Result<()>>) -> Result<()> {
    let done = tokio::time::timeout(timeout.unwrap_or(LEDGER_TIMEOUT), work).await;
    done.ok().with_context(|| format!("the payment is not final yet: {RUN_AGAIN}"))?
}

impl Args {
    async fn order(&self, from: Address, ledger: &LedgerClient) -> Result<Order> {
        let mut payees = Vec::new();
        for &to in &self.to.0 {
            ensure!(
                to == to.plain().into(),
                "{to} is for payments in a head, and its owner would not see this one: ask for an \
                 address on the main ledger, or use `headwater deposit --to`"
            );
            ensure!(to.plain() != from, "{to} is the payer's own address");
            ensure!(!payees.contains(&to.plain()), "{to} is given twice");
            payees.push(to.plain());
        }
        let info = ledger.info().await?;
        let ledger_id = info.ledger;
        let manifest = || {
            let manifest = read_manifest(&self.manifest).context("--manifest")?;
            ensure!(manifest.ledger == ledger_id, "--manifest is for another main ledger");
            Ok(manifest)
        };
        let paid = if self.old_fuel {
            let [to] = payees[..] else { bail!("--old-fuel pays one address") };
            let served = manifest()?;
            // A watchtower's pledge lapses if it is away at an amendment, so a slip must not pass.
            let beside = self.key.as_ref().map(|it| it.with_file_name("manifest.json"));
            if let Some(beside) = beside.filter(|it| it.exists()) {
                ensure!(
                    read_manifest(&beside)?.head_id() == served.head_id(),
                    "the key lies beside {}, which is of another head than --manifest: it may guard that one",
                    beside.display()
                );
            }
            Paid::OldFuel { to, served: served.into() }
        } else {
            let unit = self.asset.look_up(ledger.units()).await?;
            let amounts: Vec<_> = if self.fuel {
                // An amendment may not be in force yet, and the fee from before it is then due.
                let manifest = manifest()?;
                let before = manifest.at(manifest.edition().saturating_sub(1));
                ensure!(
                    payees.iter().all(|it| *it == Address::owner_only(it.owner)),
                    "fuel counts only at a key's own address, as `configure` or `keygen` prints it"
                );
                // Or the file is from before one.
                let head = ledger.newest_life(manifest.head_id()).await?;
                let shown =
                    head.iter().flat_map(|it| [it.manifest.clone(), it.newest_manifest().into()]);
                let shown = Vec::from_iter(shown);
                let dearest =
                    shown.iter().fold(dearer(before, &manifest), |most, it| dearer(most, it));
                fuel_plan(&priced(&dearest.terms, info.config.min_fee))
            } else {
                self.amounts.iter().map(|it| amount_in(&unit, it)).collect::<Result<_>>()?
            };
            let entries = |&address| {
                amounts.iter().map(move |&amount| Entry { amount, address, asset: unit.asset })
            };
            Paid::Entries(payees.iter().flat_map(entries).collect())
        };
        let (id, is_offline) = (self.id.clone(), self.prepare.is_some());
        Ok(Order { ledger: ledger_id, from, id, paid, fee: self.fee, is_offline })
    }
}

/// Fails on a mistyped URL instead of waiting, and on a ledger that does not know ids of payments.
async fn begin(order: &Order, ledger: &LedgerClient, out: Output) -> Result<(Views, HeadView)> {
    let least = Stamp { ledger: order.ledger, final_height: 0 };
    let mut views = Views::of_head(ledger, least, HeadId::default(), order.from.owner);
    let view = views.look().await?;
    let earlier = order.made(views.client(), &view).await;
    let earlier = earlier.context("this run paid nothing, as it cannot use that id")?;
    if let (Paid::OldFuel { served, .. }, []) = (&order.paid, &earlier[..]) {
        old_fuel::wait_until_free(&mut views, order.from.owner, served, out).await?;
    }
    let view = views.look().await?;
    Ok((views, view))
}

async fn prepare(
    order: &Order,
    file: &Path,
    valid_blocks: u64,
    ledger: &LedgerClient,
    out: Output,
) -> Result<()> {
    let (views, view) = begin(order, ledger, out).await?;
    let is_order = |it: &Prepared| matches!(it.purpose(), Ok(Purpose::Payment { transfer, .. }) if order.is_paid_by(transfer));
    let in_file = Prepared::read(file).ok().filter(is_order).and_then(|mut it| it.transfers.pop());
    let made = order.made(views.client(), &view).await?.pop().map(|it| it.0);
    let transfer = match made.or(in_file.filter(|it| !has_expired(it, &view))) {
        Some(earlier) => earlier,
        None => order.draft(views.client(), &view, valid_blocks).await?.sign([]),
    };
    Prepared::paying((order.ledger, order.from, &order.id), transfer).hand_over(file, out)
}

/// Looks once a block until a payment under the id is final, through rollbacks and outages.
async fn pay(order: &Order, source: Source<'_>, ledger: &LedgerClient, out: Output) -> Result<()> {
    let (mut views, mut view) = begin(order, ledger, out).await?;
    let mut last_note = String::new();
    let transfer = loop {
        let note = match step(order, &source, views.client(), &view).await {
            Ok(Step::Final(transfer)) => break transfer,
            Ok(Step::Waits(note)) => note.into(),
            Err(error) if may_pass(&error) => format!("still trying: {error:#}"),
            // Another run's payment may have taken the money since this one looked.
            Err(error) => match order.made(views.client(), &view).await {
                Ok(made) if !made.is_empty() => last_note.clone(),
                _ => return Err(error),
            },
        };
        if note != last_note {
            out.progress(&note);
            last_note = note;
        }
        view = views.next().await;
    };
    let (id, fee, paid) = (transfer.id(), transfer.body.fee, order::payees(&transfer, order.from));
    let units = views.client().units().await;
    let lines = order::describe(&paid, &units.unwrap_or_default());
    let report = json!({ "transfer": id, "status": "final", "fee": fee.to_string(), "paid": paid });
    out.payment(
        &report,
        format_args!("{lines}It is final: transfer {id}, for a fee of {fee}"),
        None,
    )
}

fn may_pass(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|error: &LedgerError| match error {
        LedgerError::Refused(why) => why.is_competition(),
        _ => true,
    })
}

/// A new try is always safe: if an earlier one is still on its way, the ledger takes only one.
async fn step(
    order: &Order,
    source: &Source<'_>,
    ledger: &LedgerClient,
    view: &HeadView,
) -> Result<Step> {
    const WAITING: &str = "waiting for a block of the main ledger";
    match order.made(ledger, view).await?.pop() {
        Some((made, TransferStatus::Included { is_final: true, .. })) => {
            return Ok(Step::Final(made));
        }
        Some((_, TransferStatus::Included { .. })) => {
            return Ok(Step::Waits("in a block, which is not final yet"));
        }
        Some(_) => return Ok(Step::Waits(WAITING)),
        None => {}
    }
    let transfer = match source {
        Source::Key(key) => order.draft(ledger, view, VALID_BLOCKS).await?.sign([*key]),
        Source::Signed(transfer) => {
            old_fuel::require_no_head(ledger, order.from.owner).await?;
            Transfer::clone(transfer)
        }
    };
    let is_over = transfer.body.valid_until.is_some_and(|last| last <= view.tip.height);
    let again = "prepare it again with the same id, in a new file";
    ensure!(!is_over, "the file has expired: {again}");
    match (ledger.offer(&transfer).await, source) {
        (
            Err(LedgerError::Refused(OfferError::Invalid(Invalid::InputMissing))),
            Source::Signed(_),
        ) => {
            bail!("another payment has spent an entry that the file needs: {again}")
        }
        (Err(LedgerError::Refused(OfferError::Invalid(Invalid::InputMissing))), _)
        | (Err(LedgerError::Refused(OfferError::TagUsed { .. })) | Ok(_), _) => {
            Ok(Step::Waits(WAITING))
        }
        (Err(error), _) => Err(error.into()),
    }
}
