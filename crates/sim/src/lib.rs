//! A deterministic simulator: the real member, store, guard and ledger on virtual time.
//!
//! [`simulate`] draws a world and its faults from one seed, and checks the six promises at every
//! step. A [`World`] can also be scripted. `README.md` says what is simulated.

/// Prints one step of a traced run.
macro_rules! trace {
    ($world:ident, $($what:tt)+) => {
        if $world.setup.trace {
            println!("{:11.6} {}", $world.agenda.now_us() as f64 / 1e6, format_args!($($what)+));
        }
    };
}

#[macro_use]
mod findings;

mod agenda;
mod amending;
mod assumptions;
mod audit;
mod cast;
mod chain;
mod clients;
mod closing;
mod describe;
mod dice;
mod effects;
mod ending;
mod endpoint;
mod extremes;
mod faults;
mod group;
mod history;
mod keeping;
mod liar;
mod lie;
mod load;
mod members;
mod model;
mod network;
mod node;
mod orders;
mod outsiders;
mod partings;
mod relays;
mod rules;
mod schemes;
mod setup;
mod stays;
mod story;
mod sweep;
mod tower;
mod traffic;
mod wallets;
mod world;

pub use chain::Fork;
pub use ending::EXIT_SLACK_BLOCKS;
pub use endpoint::{BadEndpoint, Listing};
pub use extremes::{simulate_extremes, simulate_inventions};
pub use faults::{Damage, Fault};
pub use findings::{Paths, Promise, Verdict, Violation};
pub use group::{GroupFault, name_of};
pub use liar::Plot;
pub use lie::Lie;
pub use load::Processor;
pub use members::simulate_members;
pub use relays::SliceLie;
pub use setup::{Fuel, NO_STALL_LIMIT, Setup};
pub use stays::simulate_stays;
pub use story::{
    FIRST_AMENDING_SEED, FIRST_GROUP_SEED, FIRST_LOAD_SEED, FIRST_RELAY_SEED, FIRST_SCHEME_SEED,
    FIRST_TRADE_SEED, Outcome, simulate,
};
pub use sweep::{Sweep, sweep, sweep_with};
pub use traffic::{Errand, forged};
pub use wallets::simulate_wallets;
pub use world::World;
