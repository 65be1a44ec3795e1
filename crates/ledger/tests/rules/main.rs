//! The ledger's rules, tested through its public API.

mod amendments;
mod assets;
mod congestion;
mod disputes;
mod forgeries;
mod funding;
mod histories;
mod limits;
mod lists;
mod pledges;
mod queue;
mod revocations;
mod rivals;
mod rollbacks;
mod tags;
mod views;
mod window;
mod world;
