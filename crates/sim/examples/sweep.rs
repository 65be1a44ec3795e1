//! Runs seeds, and says which broke a promise and which rare paths were reached.

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use headwater_sim::{
    simulate, simulate_inventions, simulate_members, simulate_stays, simulate_wallets, sweep_with,
};

/// Simulates whole heads under faults. Set HEADWATER_SIM_TRACE=1 to print every step of a seed.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    seed: u64,
    /// How many seeds to run from there.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The default is one for each core.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Start no more seeds once this many have failed.
    #[arg(long, default_value_t = 100)]
    max_failures: usize,
    /// Simulate wallets that share their accounts, instead of heads.
    #[arg(long)]
    wallets: bool,
    /// Simulate heads whose members and keys change, instead.
    #[arg(long, conflicts_with = "wallets")]
    members: bool,
    /// Let peers and mates make up messages with extreme numbers, and look only for panics.
    #[arg(long, conflicts_with_all = ["wallets", "members"])]
    inventions: bool,
    /// Simulate heads that go on without a member, instead.
    #[arg(long, conflicts_with_all = ["wallets", "members", "inventions"])]
    stays: bool,
    /// Print the result as one line of JSON.
    #[arg(long)]
    json: bool,
}

fn main() -> ExitCode {
    let Arguments { seed, count, threads, max_failures, wallets, members, inventions, stays, json } =
        Arguments::parse();
    let started = Instant::now();
    let world = if wallets {
        simulate_wallets
    } else if members {
        simulate_members
    } else if inventions {
        simulate_inventions
    } else if stays {
        simulate_stays
    } else {
        simulate
    };
    let found = sweep_with(world, seed..seed.saturating_add(count), threads, max_failures);
    let (seconds, passed) = (started.elapsed().as_secs_f64(), found.failures.is_empty());
    if json {
        println!(
            "{}",
            serde_json::json!({ "first_seed": seed, "seconds": seconds, "found": found })
        );
    } else {
        println!("{:>10} {:>8}  path", "times", "seeds");
        for (path, reach) in &found.paths {
            println!("{:>10} {:>8}  {path}", reach.times, reach.seeds);
        }
        found.failures.iter().for_each(|(seed, why)| println!("FAILED seed {seed}: {why}"));
        println!(
            "{} seeds from {seed}, {} failed, {seconds:.1} s, fingerprint {:016x}",
            found.seeds,
            found.failures.len(),
            found.fingerprint
        );
    }
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
