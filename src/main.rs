//! The `headwater` program.

mod commands;
mod output;

use std::process::ExitCode;

use clap::Parser;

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

fn main() -> ExitCode {
    headwater_devnet::die_with_parent();
    let cli = Cli::parse();
    let out = Output { json: cli.json };
    match cli.command.run(out) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            out.error(&error);
            ExitCode::FAILURE
        }
    }
}
