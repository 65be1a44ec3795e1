use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use headwater_format::{HeadAddress, HeadId};
use headwater_wallet::{Past, Service, Setup};
use serde_json::json;
use tokio::runtime::Builder;

use crate::output::Output;

/// More gain nothing, and the allocator keeps freed memory for each.
const HTTP_THREADS: usize = 4;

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
    /// Make a journal. The wallet fills it in from its book in the head.
    ///
    /// Unless a service has begun their book in this head, it needs --first or --after.
    /// Run again, it leaves the journal as it is.
    Init {
        /// The accounts have paid no id in an earlier head, and replace no others that have.
        #[arg(long, conflicts_with = "after")]
        first: bool,
        /// A journal that this one follows, or the earlier head's archive. None of its ids is paid again. Give it once for each. After another head, new orders need a `created_at`.
        #[arg(long, value_name = "FOLDER")]
        after: Vec<PathBuf>,
        /// All that this account got in the earlier head is credited, though no journal shows that. Give it once for each.
        #[arg(long, value_name = "ACCOUNT", requires = "after")]
        credited: Vec<String>,
        /// The earlier head is on another main ledger, and no wallet will run there again.
        #[arg(long, requires = "after")]
        other_ledger: bool,
        /// An earlier run was for this other head, but no wallet or command has used the accounts there, or will.
        #[arg(long, value_name = "HEAD_ID", requires = "after")]
        unused: Vec<HeadId>,
    },
    /// Bring the accounts over from a head that has settled, with their balances, keys, addresses and ids.
    ///
    /// The wallet's file must name the new head and a new journal. After any failure, run the same command again.
    Move(super::moving::Args),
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
        super::block_on(Setup::load(&args.config)?.init(Past::Nowhere, &[], &[]))?;
    }
    let setup = Setup::load(&args.config)?;
    let (accounts, journal) = (setup.addresses(), setup.journal.display().to_string());
    let named = accounts.iter().map(|(name, address)| (name.clone(), address.named(setup.head)));
    let named: BTreeMap<_, _> = named.collect();
    match args.action {
        Action::Init { first, after, credited, other_ledger, unused } => {
            let past = match () {
                _ if first => Past::Nowhere,
                _ if after.is_empty() => Past::Unsaid,
                _ if other_ledger => Past::OnAnotherLedger(after),
                _ => Past::In(after),
            };
            start_logging(out);
            let outlook = super::block_on(setup.init(past, &credited, &unused))?;
            let done =
                if outlook.was_there { "kept the journal that is" } else { "made a journal" };
            out.result(
                &json!({
                    "journal": journal, "accounts": accounts, "head_addresses": named,
                    "old_journal_is_stale": outlook.is_stale, "made": !outlook.was_there,
                }),
                format_args!("{done} in {journal}{}{outlook}", lines(&named)),
            );
            Ok(())
        }
        Action::Move(args) => {
            start_logging(out);
            super::block_on(super::moving::run(args, &setup, out))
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
