use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result};
use headwater_files::read_text_up_to;
use headwater_format::Address;
use headwater_wallet::{Journal, PaidList, Service, Setup, accept_gap};
use serde_json::json;
use tokio::runtime::{Builder, Runtime};

use crate::output::Output;

/// More gain nothing, and the allocator keeps freed memory for each.
const HTTP_THREADS: usize = 4;
/// Some ten million lines.
const MAX_LIST_BYTES: u64 = 1 << 30;

/// Run a firm's wallet as a service, which pays each payment id exactly once.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// The wallet's TOML file, as docs/wallet.md shows it.
    #[arg(long, global = true, value_name = "FILE", default_value = "wallet.toml")]
    config: PathBuf,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make an empty journal. The wallet fills it in from the head's history.
    Init,
    /// Catch the journal up although history cannot show all that it may lack.
    ///
    /// The gap grows as members prune, so list all that was paid from its start until now. An id that
    /// is not listed can be paid again. Stop the wallet first. This waits until the head is saving.
    AcceptGap {
        /// What was paid since the gap began: a payment id, a space and its transfer's id on each line.
        #[arg(long, value_name = "FILE", required_unless_present = "none_paid")]
        paid: Option<PathBuf>,
        /// The wallet paid nothing since, as with a new account, or the newest journal with no payment pending.
        #[arg(long, conflicts_with = "paid")]
        none_paid: bool,
        /// Forget the journal's accounts that are no longer in the TOML file. The list must cover them too.
        #[arg(long)]
        retire_removed: bool,
    },
    /// Take payments over HTTP, until SIGTERM or Ctrl-C.
    Serve,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let setup = Setup::load(&args.config)?;
    let (accounts, journal) = (setup.addresses(), setup.journal.display().to_string());
    match args.action {
        Action::Init => {
            Journal::create(&setup.journal, setup.head)?;
            out.result(
                &json!({ "journal": journal, "accounts": accounts }),
                format_args!("made an empty journal in {journal}{}", lines(&accounts)),
            );
            Ok(())
        }
        Action::AcceptGap { paid, retire_removed, .. } => {
            let read = |path: PathBuf| {
                let text = read_text_up_to(&path, MAX_LIST_BYTES)?;
                PaidList::parse(&text).with_context(|| path.display().to_string())
            };
            let list = paid.map(read).transpose()?.unwrap_or_default();
            start_logging(out);
            out.progress("catching up, which needs the head to be saving or settled");
            super::block_on(accept_gap(setup, &list, retire_removed))?;
            let paid = list.count();
            out.result(
                &json!({ "journal": journal, "paid": paid }),
                format_args!("recorded {paid} paid ids, and caught up: start the wallet now"),
            );
            Ok(())
        }
        Action::Serve => super::block_on_runtime(runtime()?, async {
            start_logging(out);
            let shutdown = super::stop_signal()?;
            let service = Service::bind(setup).await?;
            out.announce(
                json!({ "url": service.url(), "accounts": accounts }),
                format!("the wallet listens at {}{}", service.url(), lines(&accounts)),
            );
            service.run(shutdown).await
        }),
    }
}

fn start_logging(out: Output) {
    out.start_logging();
    // The journal's store narrates its upkeep.
    log::set_max_level(log::LevelFilter::Warn);
}

fn runtime() -> Result<Runtime> {
    Ok(Builder::new_multi_thread().worker_threads(HTTP_THREADS).enable_all().build()?)
}

fn lines(accounts: &BTreeMap<String, Address>) -> String {
    accounts.iter().map(|(name, address)| format!("\naccount {name}: {address}")).collect()
}
