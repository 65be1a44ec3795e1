mod unnumbered;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::TryFutureExt;
use headwater_client::api::{ApiError, Condition, ErrorCode, WithdrawalProgress};
use headwater_client::{Client, Error};
use headwater_format::{self as format, Address, Entry, EntryId, HeadAddress, TransferId};
use headwater_wallet::{Mistake, engine::Action};
use serde::Serialize;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout_at};

use super::client::{
    AssetArg, Member, NodeArgs, PayerArgs, Payment, amount, amount_in, naming_stalls,
};
use super::pay::{File, Reading, Saved};
use crate::output::Output;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const NEEDS_LEDGER: &str = "the member calls it final, and cannot prove that: add --ledger";

/// Move money from the head to the main ledger, and wait until its payment is final.
///
/// If it times out or is interrupted, run the same command again: that cannot withdraw twice.
#[derive(clap::Args)]
#[command(mut_arg("key", |key| key.required(false).required_unless_present_any(["follow", "check"])))]
pub struct Args {
    #[arg(value_parser = amount, required_unless_present_any = ["follow", "csv"])]
    amount: Option<String>,
    #[command(flatten)]
    asset: AssetArg,
    /// The plain address to pay on the main ledger [default: the owner of --from, unless that is a sub-account].
    /// If the head has replaced its key, its owner alone is paid.
    #[arg(long, value_name = "ADDRESS")]
    to: Option<HeadAddress>,
    /// Return once it is saved in the head. The members see to its payment.
    #[arg(long)]
    no_wait: bool,
    /// Instead, wait for the payment of the withdrawal with this number. It needs no key.
    #[arg(long, value_name = "NUMBER", conflicts_with_all = ["amount", "to", "id"])]
    follow: Option<u64>,
    /// Instead, withdraw each row of this file once, in lists of up to 100. Its columns are those of `pay --csv`.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["to", "amount", "follow", "id"])]
    csv: Option<PathBuf>,
    /// Withdraw nothing. Read that file, and with a key and a token, see that the account can pay all of it.
    #[arg(long, requires = "csv", conflicts_with_all = ["to", "amount", "follow"])]
    check: bool,
    #[command(flatten)]
    reading: Reading,
    #[command(flatten)]
    payer: PayerArgs,
    #[command(flatten)]
    node: NodeArgs,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    payment: Payment,
    /// None if history that is gone has its number.
    withdrawal: Option<Progress>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Progress {
    Numbered(WithdrawalProgress),
    /// Nothing proves which number it has.
    Unnumbered {
        paid: bool,
        #[serde(rename = "final")]
        is_final: bool,
    },
}

impl Progress {
    fn is_final(&self) -> bool {
        let (Self::Numbered(WithdrawalProgress { is_final, .. })
        | Self::Unnumbered { is_final, .. }) = self;
        *is_final
    }
}

pub fn run(args: Args, out: Output) -> Result<()> {
    args.asset.check_usage(args.amount.as_deref())?;
    if let Some(path) = &args.csv {
        let follow = async |member: &Member, saved: Saved| {
            let last = saved.keys().next_back().map_or(0, |it| it.0);
            // Headers show lists paid in order. The ledger may pay a later one first.
            let first = if member.verifier.has_ledger() { 0 } else { last };
            for ((snapshot, id), ids) in saved {
                if snapshot < first || args.no_wait {
                    continue;
                }
                let following =
                    follow_proven(member, (snapshot, id), false, out).map_ok(Progress::Numbered);
                await_payout(member, &args, (snapshot, &ids, None), following, out).await?;
            }
            Ok(())
        };
        let file = File { path, check: args.check, reading: &args.reading, is_withdrawals: true };
        return file.run((&args.asset, &args.payer, &args.node), follow, out);
    }
    let client = args.node.client()?;
    super::block_on(naming_stalls(&client, out, async {
        let Some(number) = args.follow else { return withdraw(&client, &args, out).await };
        let followed =
            timeout_at(args.payer.ledger_deadline(), follow_number(&client, &args, number, out));
        let withdrawal =
            followed.await.context("it is not paid for good yet: run the same command again")??;
        out.result(&json!({ "withdrawal": withdrawal }), describe(&withdrawal));
        Ok(())
    }))
}

async fn withdraw(client: &Client, args: &Args, out: Output) -> Result<()> {
    let (amount, from) = (args.amount.as_ref().context("give an amount")?, args.payer.address()?);
    // An account key is hot. It should not be able to spend what has left the head.
    let to = args.to.unwrap_or(Address::owner_only(from.owner).into());
    ensure!(!to.plain().is_sub_account(), "--to is a sub-account, and the main ledger has none");
    let member = args.payer.member(&args.node, client).await?;
    let unit = args.asset.among(&member.verifier.manifest().units())?;
    let (amount, asset) = (amount_in(&unit, amount)?, unit.asset);
    let output =
        |to| format::Output { asset, to_main_ledger: true, ..format::Output::new(amount, to) };
    let order = args.payer.order(&member, to, output).await?;
    let action = if args.to.is_some() { Action::Pay(order) } else { Action::PayOwner(order) };
    args.payer.refuse_if_new(&member, &action, Mistake::in_withdrawal(from, args.to), out).await?;
    let before = unnumbered::header_before(&member, args.no_wait).await;
    let (mut payment, journal) = args.payer.pay(&member, action, out).await?;
    out.progress(&payment.answer.message);
    // It may be a former address's.
    let to = args.to.unwrap_or(payment.order.output.address.into());
    let snapshot = payment.answer.snapshot.context("a saved payment has its snapshot")?;
    let order = payment.order.output.entry();
    let following = async {
        match follow_proven(&member, (snapshot, payment.id()), args.no_wait, out).await {
            Ok(progress) => {
                let (head, place) = (member.verifier.head(), payment.place.unwrap_or(0));
                let entry = EntryId::of_listed(head, progress.number, place);
                Ok(Progress::Numbered(WithdrawalProgress { entry, ..progress }))
            }
            Err(error) if is_forbidden(&error) && args.no_wait => {
                Ok(Progress::Unnumbered { paid: false, is_final: false })
            }
            Err(error) if is_forbidden(&error) => {
                out.progress("waiting for the main ledger to pay it for good");
                unnumbered::follow(&member, (snapshot, order), before).await
            }
            Err(error) => Err(error),
        }
    };
    let id = args.payer.id().map(String::from);
    let saved = (snapshot, id.as_slice(), payment.place.is_none().then_some(order));
    let withdrawal = await_payout(&member, args, saved, following, out).await?;
    payment.answer.is_final = withdrawal.as_ref().is_none_or(Progress::is_final);
    let text = format!(
        "{}\n{}\ntransfer {}",
        args.payer
            .headline(&payment, format_args!("{} has left the head for {to}", unit.show(amount))),
        match &withdrawal {
            Some(Progress::Numbered(progress)) => describe(progress),
            _ if payment.answer.is_final => "it is final on the main ledger".into(),
            _ => "the members see to its payment on the main ledger".into(),
        },
        payment.id()
    );
    out.payment(&Report { payment, withdrawal }, text, journal)
}

async fn follow_proven(
    Member { client, verifier, .. }: &Member,
    (snapshot, id): (u64, TransferId),
    no_wait: bool,
    out: Output,
) -> Result<WithdrawalProgress> {
    let mut withdrawal = verifier.withdrawal(client, snapshot, id).await?;
    let progress = follow(client, withdrawal.number, no_wait, out).await?;
    once_proven(progress, no_wait, async || verifier.shows_paid(client, &mut withdrawal).await)
        .await
}

async fn follow_number(
    client: &Client,
    args: &Args,
    number: u64,
    out: Output,
) -> Result<WithdrawalProgress> {
    let Member { client, verifier, .. } = &args.payer.member(&args.node, client).await?;
    let is_paid = async || {
        if verifier.has_ledger() {
            let head = verifier.life_on_ledger().await?;
            return Ok(head.is_some_and(|it| it.has_paid_for_good(number)));
        }
        let condition = client.status().await?.member.condition;
        let has_stopped = condition == Condition::Closing || condition.has_ended();
        let kit = client.exit_kit().await.context(NEEDS_LEDGER)?;
        let is_paid =
            number < verifier.certified(client, kit.certificate).await?.withdrawals.first_unpaid;
        ensure!(is_paid || !has_stopped, NEEDS_LEDGER);
        Ok(is_paid)
    };
    let (entry, progress) = (
        EntryId::of_withdrawal(verifier.head(), number),
        follow(client, number, args.no_wait, out).await?,
    );
    once_proven(WithdrawalProgress { entry, ..progress }, args.no_wait, is_paid).await
}

/// A token for some accounts sees no rounds.
fn is_forbidden(error: &anyhow::Error) -> bool {
    has_code(error, ErrorCode::Forbidden)
}

fn has_code(error: &anyhow::Error, code: ErrorCode) -> bool {
    error.downcast_ref::<Error>().is_some_and(|it| it.code() == Some(code))
}

/// What the member calls final is so only once it `is_paid`.
async fn once_proven(
    mut progress: WithdrawalProgress,
    no_wait: bool,
    mut is_paid: impl AsyncFnMut() -> Result<bool>,
) -> Result<WithdrawalProgress> {
    while progress.is_final && !is_paid().await? {
        match no_wait {
            true => progress.is_final = false,
            false => sleep(POLL_INTERVAL).await,
        }
    }
    Ok(progress)
}

/// None if it is final, and history that is gone has its number. `single` is its order, unless it is in a list.
async fn await_payout(
    member: &Member,
    args: &Args,
    (snapshot, ids, single): (u64, &[String], Option<Entry>),
    following: impl Future<Output = Result<Progress>>,
    out: Output,
) -> Result<Option<Progress>> {
    let payables = async || {
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let patience = args.payer.head_patience();
        let book = args.payer.engine(member, Instant::now() + patience, out).await?;
        let looks = ids.iter().map(|id| args.payer.request(id, Action::Look)).collect();
        let reports = book.run(looks, patience, |_| {}).await?.into_iter().flatten();
        anyhow::Ok(reports.filter_map(|it| it.payable(member.verifier.head())).collect())
    };
    let following = async {
        let error = match following.await {
            Ok(progress) => return Ok(Some(progress)),
            Err(error) if has_code(&error, ErrorCode::Pruned) && member.verifier.has_ledger() => {
                error
            }
            Err(error) => return Err(error),
        };
        match (&payables().await?[..], single) {
            ([], Some(order)) => {
                unnumbered::follow(member, (snapshot, order), None).await.map(|_| None)
            }
            (payables @ [_, ..], _) if member.verifier.are_paid(payables).await? => Ok(None),
            _ => Err(error),
        }
    };
    let followed = timeout_at(args.payer.ledger_deadline(), following).await;
    followed.context("it is not final yet").flatten().map_err(|error| {
        let advice = match error.downcast_ref() {
            Some(Error::Api(ApiError { code: ErrorCode::Pruned, .. })) => {
                "the withdrawal was saved too long ago to be followed: look for it on the main ledger, as --ledger does"
            }
            _ => "the withdrawal is saved, and will be paid; run the same command again to follow it",
        };
        error.context(advice)
    })
}

fn describe(&WithdrawalProgress { number, is_final, .. }: &WithdrawalProgress) -> String {
    match is_final {
        true => format!("withdrawal {number} is final on the main ledger"),
        false => format!(
            "withdrawal {number} is not paid for good yet: wait with `headwater withdraw --follow {number}`"
        ),
    }
}

async fn follow(
    client: &Client,
    number: u64,
    no_wait: bool,
    out: Output,
) -> Result<WithdrawalProgress> {
    let mut was_paid = None;
    loop {
        match client.withdrawal(number).await {
            Ok(progress) if progress.is_final || no_wait => {
                return Ok(WithdrawalProgress { number, ..progress });
            }
            Ok(progress) if was_paid.replace(progress.paid) == Some(progress.paid) => {}
            Ok(progress) if progress.paid => {
                out.progress("in a block of the main ledger; waiting until that is final")
            }
            Ok(_) => out.progress("waiting for the main ledger to pay it"),
            Err(error) if error.is_transient() => {}
            Err(error) => return Err(error.into()),
        }
        sleep(POLL_INTERVAL).await;
    }
}
