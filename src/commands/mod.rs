//! One module for each subcommand. Each has `Args`, whose doc comment is its help, and `run`.

mod address;
mod amend;
mod archive;
mod audit;
mod balance;
mod bench;
mod book_change;
mod card;
mod claim;
mod client;
mod close;
mod configure;
mod demo;
mod deposit;
mod devnet;
mod exit;
mod group;
mod keygen;
mod ledger;
mod ledger_payment;
mod listed;
mod manifest;
mod node;
mod overview;
mod pay;
mod payout;
mod prepared;
mod receipt;
mod rekey;
mod revocation;
mod send;
mod sign;
mod statement;
mod status;
mod stay;
mod trade;
mod upgrade;
mod wallet;
mod watch;
mod watch_token;
mod withdraw;

use crate::output::Output;
use crate::signals::{end_start_at_signals, stop_signal};

macro_rules! commands {
    ($($variant:ident => $module:ident,)*) => {
        #[derive(clap::Subcommand)]
        pub enum Command {
            $($variant($module::Args),)*
        }

        impl Command {
            pub fn run(self, out: Output) -> anyhow::Result<()> {
                match self {
                    $(Self::$variant(args) => $module::run(args, out),)*
                }
            }
        }
    };
}

commands! {
    Demo => demo,
    Devnet => devnet,
    Keygen => keygen,
    Card => card,
    Manifest => manifest,
    Configure => configure,
    Node => node,
    Group => group,
    Address => address,
    Status => status,
    Overview => overview,
    Balance => balance,
    Pay => pay,
    Trade => trade,
    Deposit => deposit,
    Withdraw => withdraw,
    Rekey => rekey,
    Sign => sign,
    Send => send,
    Wallet => wallet,
    Receipt => receipt,
    Statement => statement,
    Archive => archive,
    Payout => payout,
    Amend => amend,
    Upgrade => upgrade,
    Close => close,
    Stay => stay,
    Exit => exit,
    Claim => claim,
    Watch => watch,
    Ledger => ledger,
    Bench => bench,
    Audit => audit,
}

/// Runs a command's asynchronous work, and does not wait for the tasks that it leaves behind.
pub fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    block_on_runtime(runtime().build()?, work)
}

/// The same for a service, which starts the threads that it needs now, as none may start later.
fn serve_on<T>(
    runtime: &mut tokio::runtime::Builder,
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    /// For blocking work. A wallet's engine and the ledger's upkeep each hold one for good.
    const KEPT_THREADS: usize = 4;
    headwater_threads::start()?;
    block_on_runtime(headwater_threads::with_kept_threads(runtime, KEPT_THREADS)?, work)
}

fn runtime() -> tokio::runtime::Builder {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    // Unoptimised, as in the `demo` profile, a wallet's proofs overflow the usual 2 MiB.
    builder.enable_all().thread_stack_size(8 << 20);
    builder
}

fn block_on_runtime<T>(runtime: tokio::runtime::Runtime, work: impl Future<Output = T>) -> T {
    let result = runtime.block_on(work);
    runtime.shutdown_background();
    result
}
