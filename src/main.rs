//! The `headwater` program.

mod arguments;
mod commands;
mod output;
mod signals;
mod stderr;

use std::backtrace::{Backtrace, BacktraceStatus};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use clap::Parser;
use headwater_threads::huge_pages;
use rustix::process::{DumpableBehavior, set_dumpable_behavior};

use commands::Command;
use output::Output;

/// Multi-party state channels that any one member can leave alone.
#[derive(Parser)]
#[command(name = "headwater", version, after_help = "New here? Try `headwater demo`.")]
struct Cli {
    /// Print results, errors and logs as JSON, one object a line.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

/// The system's allocator keeps what a backlog once took, which doubles a member's memory.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// A backlog passes through many threads. With an arena each, every one keeps its own high-water
/// mark, and large buffers go back to the system only to be faulted in again. It gets huge
/// pages only while [`huge_pages`] allows them.
#[allow(unsafe_code, reason = "jemalloc looks for this name, and only reads the text")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static ALLOCATOR_OPTIONS: &u8 =
    &c"narenas:2,oversize_threshold:0,thp:always".to_bytes_with_nul()[0];

/// For the last lines on standard error. Past it, a supervisor's restart matters more.
const LAST_WORDS_PATIENCE: Duration = Duration::from_secs(2);

/// Linux doubles a process's table of open files as needed. Once there are threads, each doubling
/// stops all that open a file or a connection for some 30 ms, just when load is rising.
fn grow_file_table() {
    const FILES: u64 = 8192;
    let highest = headwater_http::raise_open_file_limit().min(FILES).saturating_sub(1);
    let _closed_at_once = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest as i32);
}

fn main() -> ExitCode {
    huge_pages::start();
    grow_file_table();
    headwater_devnet::die_with_parent();
    let cli: Cli = arguments::parse();
    let out = Output::new(cli.json);
    report_panics(out);
    let result = forbid_core_dumps().and_then(|()| cli.command.run(out));
    let result = result.and_then(|()| out.check_results());
    let code = match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            out.error(&error);
            if error.is::<arguments::WrongUsage>() { ExitCode::from(2) } else { ExitCode::FAILURE }
        }
    };
    stderr::flush(LAST_WORDS_PATIENCE);
    code
}

/// Most commands read a key or a token. A limit on the dump's size would not do: the kernel
/// ignores it when dumps are piped to a collector.
fn forbid_core_dumps() -> anyhow::Result<()> {
    set_dumpable_behavior(DumpableBehavior::NotDumpable).context("cannot turn core dumps off")
}

/// The usual hook would wait for ever on a full pipe, and leave a broken process running.
fn report_panics(out: Output) {
    std::panic::set_hook(Box::new(move |panic| {
        let trace = Backtrace::capture();
        out.error(&match trace.status() {
            BacktraceStatus::Captured => anyhow::anyhow!("{panic}\n{trace}"),
            _ => anyhow::anyhow!("{panic}"),
        });
        stderr::flush(LAST_WORDS_PATIENCE);
    }));
}
