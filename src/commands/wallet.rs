use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use headwater_format::{HeadAddress, HeadId, PublicKey};
use headwater_wallet::{Made, Past, Service, Setup};
use serde_json::json;
use tokio::runtime::Builder;

use crate::output::Output;

/// More only wake each other, which lengthens the waits. Long batches and signing have other threads.
const HTTP_THREADS: usize = 2;
const NEEDS_DATES: &str = "\nin this head, every new order needs a `created_at`";

/// Run a firm's wallet as a service, which pays each payment id exactly once.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// The wallet's TOML file, as docs/build/wallet.md shows it.
    #[arg(long, global = true, value_name = "FILE", default_value = "wallet.toml")]
    config: PathBuf,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a journal. The wallet fills it in from its book in the head.
    ///
    /// Unless a service has begun their book in this head, it needs --first or --after-head.
    /// Run again, it leaves the journal as it is.
    Init {
        /// The accounts have paid no id in an earlier head, and replace no others that have.
        #[arg(long)]
        first: bool,
        /// The firm has been in this head, which has paid it out. The wallet then pays only orders whose `created_at` is later than this run.
        #[arg(long, value_name = "HEAD_ID", conflicts_with = "first")]
        after_head: Option<HeadId>,
        /// If a stay left the firm out of that head: the funds key that it had there [default: the accounts' owner].
        #[arg(long, value_name = "PUBLIC_KEY", requires = "after_head")]
        old_owner: Option<PublicKey>,
    },
    /// Take payments over HTTP, until SIGTERM or Ctrl-C.
    Serve {
        /// Only check the file, the keys, tokens and certificates that it names, and that there is a journal.
        #[arg(long)]
        check: bool,
        /// If there is no journal, make one as `wallet init --first` does: the accounts have paid no id in an earlier head, and replace no others that have.
        #[arg(long, conflicts_with = "check")]
        first: bool,
    },
}

pub fn run(args: Args, out: Output) -> Result<()> {
    if matches!(args.action, Action::Serve { check: false, .. }) {
        headwater_http::listen_for_hangups()?;
        super::end_start_at_signals()?;
    }
    if matches!(args.action, Action::Serve { first: true, .. }) {
        // A setup of its own, as its connections end with this runtime.
        super::block_on(Setup::load(&args.config)?.init(Past::Nowhere))?;
    }
    if let Action::Init { after_head: Some(head), .. } = args.action {
        Setup::note_ended_head(&args.config, head)?;
    }
    let setup = Setup::load(&args.config)?;
    let (accounts, journal) = (setup.addresses(), setup.journal.display().to_string());
    let named = accounts.iter().map(|(name, address)| (name.clone(), address.named(setup.head)));
    let named: BTreeMap<_, _> = named.collect();
    match args.action {
        Action::Init { first, after_head, old_owner } => {
            let (past, hint) = match after_head {
                Some(head) => (Past::InEndedHead(head, old_owner), NEEDS_DATES),
                None => (if first { Past::Nowhere } else { Past::Unsaid }, ""),
            };
            start_logging(out);
            let is_made = super::block_on(setup.init(past))? == Made::Now;
            let done = if is_made { "made a journal" } else { "kept the journal that is" };
            out.result(
                &json!({
                    "journal": journal, "accounts": accounts, "head_addresses": named, "made": is_made,
                }),
                format_args!("{done} in {journal}{}{hint}", lines(&named)),
            );
            Ok(())
        }
        Action::Serve { check: true, .. } => {
            super::block_on(setup.check())?;
            out.result(
                &json!({ "head": setup.head, "accounts": accounts, "head_addresses": named }),
                format_args!("{} is good{}", args.config.display(), lines(&named)),
            );
            Ok(())
        }
        Action::Serve { check: false, .. } => super::serve_on(&mut runtime(), async {
            start_logging(out);
            // It would otherwise start at the first question to the ledger.
            headwater_ledger_net::ledger_thread();
            let shutdown = super::stop_signal()?;
            let service = Service::bind(setup).await?;
            out.announce(
                json!({ "url": service.url(), "accounts": accounts, "head_addresses": named }),
                format!("the wallet listens at {}{}", service.url(), lines(&named)),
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

fn runtime() -> Builder {
    let mut builder = super::runtime();
    builder.worker_threads(HTTP_THREADS);
    builder
}

fn lines(accounts: &BTreeMap<String, HeadAddress>) -> String {
    accounts.iter().map(|(name, address)| format!("\naccount {name}: {address}")).collect()
}
