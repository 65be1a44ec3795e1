mod files;
mod search;

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use headwater_files::read_key;
use headwater_format::{Certificate, RUN_BEGINS_AT, Sum};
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
/// This ends the head for every member. If it is interrupted, run it again. It fails, after
/// printing the payout, if the head settled below a snapshot that it knows of.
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
    /// A node to ask for a newer certificate. It cannot forge one, but it can hide one. May be repeated.
    #[arg(long, value_name = "URL,TOKEN_FILE[,CA_FILE]")]
    ask_node: Vec<Contact>,
    /// A watchtower to ask, likewise. May be repeated.
    #[arg(long, value_name = "URL,TOKEN_FILE[,CA_FILE]")]
    ask_tower: Vec<Contact>,
    /// The last snapshot that you know was saved, which a close needs. Close on no earlier one, and fail if the head settles on one.
    #[arg(long, value_name = "NUMBER")]
    least_snapshot: Option<u64>,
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
    // It runs for a whole window, in which no further thread may be able to start.
    headwater_threads::start()?;
    headwater_ledger_net::ledger_thread();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    out.start_logging();
    let (search, unread) = Search::new(&args.kits, &args.ask_node, &args.ask_tower)?;
    let key = read_key(&args.key)?;
    let fuel_key = args.fuel_key.as_deref().map_or(Ok(key.clone()), read_key)?;
    let ledger = args.ledger.client()?;
    super::block_on_runtime(runtime, async {
        if args.dry_run {
            // Only a real run waits for a ledger that is out of reach.
            ledger.info().await?;
        }
        let exit = Exit::new(ledger, search.manifest.clone(), key, fuel_key).await?;
        // Only the operator can know that a kit is not old.
        let may_close = args.yes && args.least_snapshot.is_some();
        let least_snapshot = args.least_snapshot.unwrap_or(0);
        let exit =
            if may_close { exit.closing_from(least_snapshot) } else { exit.without_closing() };
        let known = exit.manifest();
        // A file that could not be read may be read later, and is then as good as a source.
        let expects_higher = search.has_sources() || !unread.is_empty();
        let mut troubles = Vec::from_iter(unread.into_iter().chain(search.learn(&exit)?));
        let exit = exit.falling_back_on(search.verified()).expecting_higher(expects_higher);
        troubles.extend(search.ask().await);
        let forecast = exit.forecast(&search.best()).await?;
        let mut warnings = [troubles.clone(), warnings(&forecast, &search.best())].concat();
        warnings.extend(one_contest_only(&forecast).filter(|_| expects_higher));
        let plan = plan(&forecast, &warnings);
        let is_recent_enough = || {
            ensure!(
                forecast.snapshot >= least_snapshot,
                "the newest snapshot that can be used is {}, which is below --least-snapshot {}: \
                 add a newer kit, --ask-node or --ask-tower",
                forecast.snapshot,
                least_snapshot
            );
            Ok(())
        };
        if args.dry_run {
            out.result(&json!({ "forecast": forecast, "warnings": warnings }), plan);
            return is_recent_enough();
        }
        out.progress(plan);
        // Once the head is closed, an old certificate is still better than none.
        if forecast.steps.contains(&Step::Close) {
            is_recent_enough()?;
            ensure!(forecast.fuel >= forecast.fees, "{}", fuel_advice(&forecast));
            ensure!(
                args.yes,
                "this closes the head for every member, for good: add --yes to go ahead"
            );
            ensure!(
                may_close,
                "nothing was done: a close on snapshot {} loses any later payments. Give the last \
                 snapshot that your books or a wallet show as --least-snapshot, or 0 to take that risk",
                forecast.snapshot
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
                let advice = match now.snapshot < least_snapshot {
                    true => Some("The newest snapshot that can be used is below --least-snapshot"),
                    false => (!may_close)
                        .then_some("To close the head, run this with --yes and --least-snapshot"),
                };
                if let Some(advice) = advice.filter(|_| now.steps.contains(&Step::Close)) {
                    out.progress(format_args!(
                        "a rollback has erased the close: waiting for another. {advice}"
                    ));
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
        let passed_over = passed_over(&paid, &search.best(), least_snapshot);
        troubles.extend(unproven(&paid.on_ledger));
        print_payout(&paid, passed_over, &troubles, out);
        match passed_over {
            None => Ok(()),
            Some(number) => bail!(
                "the head settled on snapshot {}, and not on snapshot {number}. The payout is \
                 final, and lacks any payments that only snapshot {number} has",
                paid.snapshot
            ),
        }
    })
}

/// The snapshot that the head should have settled on, if it is known not to have.
fn passed_over(paid: &Forecast, best: &Certificate, least_snapshot: u64) -> Option<u64> {
    let settled = &paid.on_ledger;
    let is_covered = settled.header == best.header || settled.outranks(Some(best));
    let least = Some(least_snapshot).filter(|&least| least > settled.number());
    least.max((!is_covered).then(|| best.number()))
}

/// Only a head's last certificate shows that there is no newer one. A source's word does not.
fn unproven(certificate: &Certificate) -> Option<String> {
    (!certificate.header.last).then(|| may_be_old(certificate.number()))
}

fn may_be_old(snapshot: u64) -> String {
    format!(
        "a certificate newer than {snapshot} may exist, as a kit or a folder may be old, and a \
         source may be behind or hide one. Any payments after snapshot {snapshot} are lost unless \
         somebody contests in the window"
    )
}

fn warnings(forecast: &Forecast, best: &Certificate) -> Vec<String> {
    let (snapshot, best, mut warnings) = (forecast.snapshot, best.number(), Vec::new());
    if best > snapshot {
        warnings.push(format!("snapshot {best} cannot be used: the window is over, or the main ledger has a rival chain"));
    }
    if forecast.can_be_contested {
        let advice = "Give every kit that you have, and --ask-node or --ask-tower if you can";
        warnings.push(format!("{}. {advice}", may_be_old(snapshot)));
    }
    if forecast.fuel < forecast.fees {
        warnings.push(fuel_advice(forecast));
    }
    warnings
}

/// The guard then waits, and whoever runs the command must not take that for a hang.
fn one_contest_only(forecast: &Forecast) -> Option<String> {
    let fee = forecast.fees.checked_div(forecast.steps.len() as u64)?;
    let for_contests = forecast
        .fuel
        .checked_div(fee)?
        .checked_sub(forecast.steps.contains(&Step::Close).into())?;
    (forecast.blocks_until_paid > RUN_BEGINS_AT + 1 && for_contests == 1).then(|| {
        format!(
            "the fuel can pay for one contest only. As a newer certificate may still come, the \
             command keeps that fee until {RUN_BEGINS_AT} blocks are left: leave it running, or fund the fuel key"
        )
    })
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

fn print_payout(paid: &Forecast, passed_over: Option<u64>, warnings: &[String], out: Output) {
    let Forecast { head, member, snapshot, amount, paid_to, pages_unpaid, .. } = paid;
    if paid.lists_unpaid > 0 {
        out.progress(format_args!("{} lists of withdrawals are unpaid: any member's node pays them, and so does `headwater claim` with --all or --lists", paid.lists_unpaid));
    }
    if *pages_unpaid > 0 {
        out.progress(format_args!("{pages_unpaid} pages of other owners are unpaid: any member's node pays them, and so does `headwater claim --all`"));
    }
    if paid.is_by_stay {
        out.progress("the other members have stayed, and the head goes on without this firm");
    }
    out.result(
        &json!({
            "head": head, "member": member, "snapshot": snapshot, "amount": amount.to_string(),
            "assets": paid.assets, "paid_to": paid_to, "pages_unpaid": pages_unpaid,
            "lists_unpaid": paid.lists_unpaid, "is_by_stay": paid.is_by_stay,
            "passed_over": passed_over, "warnings": warnings,
        }),
        format_args!(
            "paid {} to {paid_to}, by snapshot {snapshot}. The payout is final.",
            Sum::list(amount, &paid.assets)
        ),
    );
}
