use std::time::Duration;

use anyhow::{Result, bail, ensure};
use headwater_client::Client;
use headwater_client::api::{Condition, Status};
use headwater_files::fingerprint;
use headwater_format::Sum;
use serde_json::json;

use super::client::NodeArgs;
use crate::output::Output;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// End the head for every member, and have the main ledger pay everyone. It needs an admin token.
#[derive(clap::Args)]
pub struct Args {
    /// Only propose to end. Once every member has, all are paid with no contest window.
    #[arg(long)]
    cooperative: bool,
    /// Do not ask for confirmation.
    #[arg(long)]
    yes: bool,
    /// Wait until the payout is final.
    #[arg(long)]
    wait: bool,
    /// Close nothing: put off this member's own close after a stall, by this many blocks from now.
    #[arg(long, value_name = "BLOCKS", conflicts_with_all = ["cooperative", "wait"])]
    postpone: Option<u64>,
    /// Close only on this snapshot or a later one. A node that has not heard every peer since it started needs it.
    #[arg(long, value_name = "NUMBER", conflicts_with_all = ["cooperative", "postpone"])]
    least_snapshot: Option<u64>,
    /// Give the order although the fuel cannot pay for it. The member signs nothing more, and closes once the fuel key is paid.
    #[arg(long, conflicts_with_all = ["cooperative", "postpone"])]
    despite_low_fuel: bool,
    #[command(flatten)]
    node: NodeArgs,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    super::block_on(close(args, out))
}

async fn close(args: Args, out: Output) -> Result<()> {
    // The status may wait at a frozen node, while the operator gives a later order elsewhere.
    let mut client = args.node.client()?.ordering_now();
    let status = client.status().await?;
    status.history.possible_loss().inspect(|advice| out.progress(advice));
    let status = status.member;
    let is_closing = args.postpone.is_none() && !args.cooperative;
    if is_closing && !args.despite_low_fuel {
        require_fuel(&status)?;
    }
    if args.postpone.is_none() && !args.yes {
        confirm(&status, out)?;
        client = client.ordering_now();
    }
    let accepted = match (args.postpone, args.least_snapshot) {
        (Some(blocks), _) => client.postpone(blocks).await?,
        _ if args.cooperative => client.end(status.head).await?,
        (_, Some(least)) => client.close_from(status.head, least).await?,
        (_, None) => client.close(status.head).await?,
    };
    let lack_of_fuel = status.exit_fuel_advice();
    ensure!(
        !is_closing || args.wait || status.ledger.is_some_and(|it| !it.is_lost && !it.offers_fail),
        "this member has stopped signing, but does not get through to the main ledger, so nothing \
         may be sent yet. It keeps trying: watch `headwater status`, or use `headwater exit`"
    );
    if let Some(advice) = lack_of_fuel.filter(|_| is_closing && !args.wait) {
        bail!("this member has stopped signing, but {advice}");
    }
    if !args.wait {
        out.result(&accepted, &accepted.message);
        return Ok(());
    }
    out.progress(&accepted.message);
    let status = await_settlement(&client).await?;
    let (Status { saved, exit_amount, .. }, assets) = (&status, status.other_exit_amounts());
    let paid = Sum::list(exit_amount, &assets);
    out.result(
        &json!({ "snapshot": saved, "amount": exit_amount.to_string(), "assets": assets }),
        format_args!("settled on snapshot {saved}: this member's funds key was paid {paid}"),
    );
    Ok(())
}

/// An order that nobody can pay for would only stop the member.
fn require_fuel(status: &Status) -> Result<()> {
    let lacking = status.ledger.as_ref().map_or(0, |it| it.exit_fuel_lacking);
    ensure!(
        lacking == 0 || status.condition == Condition::Closing,
        "nothing was done: the fuel key lacks {lacking} for closing and settling. Pay it first, use \
         `headwater exit --fuel-key`, or give --despite-low-fuel to stop signing now and close once \
         it is paid"
    );
    Ok(())
}

fn confirm(status: &Status, out: Output) -> Result<()> {
    let stakes = format!(
        "this ends head {} for all {} members, and cannot be undone; this member would get {}",
        fingerprint(status.head),
        status.members,
        status.known_exit_amount().map_or("an amount not yet known".into(), |it| Sum::list(
            it,
            &status.other_exit_amounts()
        ))
    );
    ensure!(out.is_confirmed(&stakes, "close")?, "not confirmed: the head is left as it is");
    Ok(())
}

async fn await_settlement(client: &Client) -> Result<Status> {
    loop {
        match client.status().await {
            Ok(status) if status.member.condition.has_ended() => return Ok(status.member),
            Ok(status)
                if status.member.condition == Condition::Halted && status.member.has_paid() =>
            {
                bail!(
                    "the head has settled after this firm left, so it is paid as an outside owner"
                )
            }
            Err(error) if !error.is_transient() => return Err(error.into()),
            _ => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}
