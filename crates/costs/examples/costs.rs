//! `cargo run --profile quick -p headwater-costs --example costs -- step`

use clap::Parser;
use headwater_costs::{engine, step};

/// The program's own, so that an allocation costs what it does there.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Time a hot path in one process, and check its answers.
#[derive(Parser)]
enum Benchmark {
    /// The members of a head, through their steps.
    Step(step::Options),
    /// Orders through a wallet's engine.
    Engine(engine::Options),
}

fn main() -> anyhow::Result<()> {
    let costs = match Benchmark::parse() {
        Benchmark::Step(options) => step::run(&options)?,
        Benchmark::Engine(options) => engine::run(&options)?,
    };
    println!("{costs}");
    Ok(())
}
