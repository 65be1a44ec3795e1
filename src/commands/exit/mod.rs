mod files;
mod search;
mod turns;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use headwater_files::read_key;
use headwater_format::Sum;
use headwater_tower::{Exit, Forecast, Step};
use serde_json::json;
use tokio::sync::watch;

use super::client::LedgerArgs;
use crate::output::Output;
use search::{Contact, Search};

/// Blocks between reports while nothing else happens.
const REPORT_BLOCKS: u64 = 10;

/// Get a member's money out of a head with no node running: close, contest, settle, and wait
/// until the payout is final.
///
/// This ends the head for every member. If it is interrupted, run it again.
#[derive(clap::Args)]
pub struct Args {
    /// An exit-kit.json, from the data folder of a node or watchtower. The data beside it is read
    /// too, and the newest certificate of all is used.
    #[arg(required = true, value_name = "KIT")]
    kits: Vec<PathBuf>,
    /// The member's head key or funds key. The funds key is paid either way.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// A key with money on the main ledger for the fees. [default: the same as --key]
    #[arg(long, value_name = "FILE")]
    fuel_key: Option<PathBuf>,
    /// A node to ask for a newer certificate. May be repeated.
    #[arg(long, value_name = "URL,TOKEN_FILE[,CA_FILE]")]
    ask_node: Vec<Contact>,
    /// A watchtower to ask for a newer certificate. May be repeated.
    #[arg(long, value_name = "URL,TOKEN_FILE[,CA_FILE]")]
    ask_tower: Vec<Contact>,
    /// Send nothing: show the snapshot, the amount and the blocks to wait.
    #[arg(long)]
    dry_run: bool,
    /// Confirms the close of a head that is still open.
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    ledger: LedgerArgs,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    out.start_logging();
    let (search, unread) = Search::new(&args.kits, &args.ask_node, &args.ask_tower)?;
    let key = read_key(&args.key)?;
    let fuel_key = args.fuel_key.as_deref().map_or(Ok(key.clone()), read_key)?;
    let ledger = args.ledger.client()?;
    super::block_on(async {
        if args.dry_run {
            // Only a real run waits for a ledger that is out of reach.
            ledger.info().await?;
        }
        let exit = Exit::new(ledger, search.manifest.clone(), key, fuel_key).await?;
        let exit = if args.yes { exit } else { exit.without_closing() };
        let known = exit.manifest();
        let unread = unread.into_iter().chain(search.learn(&known)?).collect();
        let failures = search.ask().await;
        let forecast = exit.forecast(&search.best()).await?;
        let warnings = [unread, warnings(&forecast, &search, failures)].concat();
        let plan = plan(&forecast, &warnings);
        if args.dry_run {
            out.result(&json!({ "forecast": forecast, "warnings": warnings }), plan);
            return Ok(());
        }
        out.progress(plan);
        if forecast.steps.contains(&Step::Close) {
            ensure!(forecast.fuel >= forecast.fees, "{}", fuel_advice(&forecast));
            ensure!(
                args.yes,
                "this closes the head for every member, for good: add --yes to go ahead"
            );
        }
        let (mut reported, tip) = (None, watch::Sender::new(forecast.clone()));
        let report = |now: &Forecast| {
            tip.send_replace(now.clone());
            let news =
                (now.phase.clone(), now.blocks_until_final / REPORT_BLOCKS, now.fuel < now.fees);
            if reported.replace(news.clone()) != Some(news) {
                out.progress(format_args!(
                    "the head is {}; {} blocks to go",
                    now.phase, now.blocks_until_final
                ));
                if !args.yes && now.steps.contains(&Step::Close) {
                    out.progress("a rollback has erased the close: waiting for another. To close the head, run this with --yes");
                }
                if now.fuel < now.fees {
                    out.progress(format_args!("warning: {}", fuel_advice(now)));
                }
            }
        };
        let paid = tokio::select! {
            paid = exit.run(search.subscribe(), report) => paid?,
            never = search.keep_asking(&known, tip.subscribe()) => never,
        };
        print_payout(&paid, search.highest_seen(), out);
        Ok(())
    })
}

fn warnings(forecast: &Forecast, search: &Search, mut warnings: Vec<String>) -> Vec<String> {
    let (snapshot, best) = (forecast.snapshot, search.best().number());
    let is_unconfirmed = warnings.len() == search.source_count();
    if best > snapshot {
        warnings.push(format!("snapshot {best} cannot be used: the window is over, or the main ledger has a rival chain"));
    }
    if forecast.can_be_contested && is_unconfirmed {
        warnings.push(format!(
            "a certificate newer than {snapshot} may exist: a kit or a copied folder may be old, and no node or watchtower \
             has confirmed it. Payments after it are lost unless somebody contests in the window. \
             Add --ask-node, --ask-tower or a newer kit if you can"
        ));
    } else if forecast.can_be_contested && forecast.steps.contains(&Step::Close) {
        warnings.push(
            "a newer certificate may exist by the time of the close, if the head is still saving"
                .into(),
        );
    }
    if forecast.fuel < forecast.fees {
        warnings.push(fuel_advice(forecast));
    }
    warnings
}

fn fuel_advice(forecast: &Forecast) -> String {
    let Forecast { fuel, fees, .. } = forecast;
    format!(
        "the fees come to {fees}, and the fuel key has {fuel} to hand on the main ledger: fund it, or give another with --fuel-key"
    )
}

fn plan(forecast: &Forecast, warnings: &[String]) -> String {
    let Forecast { head, member, phase, snapshot, amount, paid_to, fees, fuel, .. } = forecast;
    let Forecast { blocks_until_paid: paid, blocks_until_final: until_final, block_ms, .. } =
        forecast;
    let amount = Sum::list(amount, &forecast.assets);
    let member = member.map_or_else(
        || "a firm that is no member there, and is paid by `headwater claim`".to_owned(),
        |member| format!("member {member}"),
    );
    let minutes = until_final.saturating_mul(*block_ms).div_ceil(60_000);
    let warnings: String = warnings.iter().map(|warning| format!("\nwarning: {warning}")).collect();
    format!(
        "head      {head}, {phase}\n\
         snapshot  {snapshot}\n\
         amount    {amount}, to {member} at {paid_to}\n\
         wait      {paid} blocks until paid, {until_final} until final (about {minutes} min)\n\
         fees      {fees}, of {fuel} in fuel{warnings}"
    )
}

fn print_payout(paid: &Forecast, best: u64, out: Output) {
    let Forecast { head, member, snapshot, amount, paid_to, pages_unpaid, .. } = paid;
    if best > *snapshot {
        out.progress(format_args!(
            "warning: the head settled on snapshot {snapshot}, before {best} could be used"
        ));
    }
    if paid.lists_unpaid > 0 {
        out.progress(format_args!("{} lists of withdrawals are unpaid: any member's node pays them, and so does `headwater claim` with --all or --lists", paid.lists_unpaid));
    }
    if *pages_unpaid > 0 {
        out.progress(format_args!("{pages_unpaid} pages of other owners are unpaid: any member's node pays them, and so does `headwater claim --all`"));
    }
    out.result(
        &json!({
            "head": head, "member": member, "snapshot": snapshot, "amount": amount.to_string(),
            "assets": paid.assets, "paid_to": paid_to, "pages_unpaid": pages_unpaid,
        }),
        format_args!(
            "paid {} to {paid_to}, by snapshot {snapshot}. The payout is final.",
            Sum::list(amount, &paid.assets)
        ),
    );
}
