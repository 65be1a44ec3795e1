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
mod lying_stayers;
mod pledges;
mod queue;
mod revocations;
mod rivals;
mod rollbacks;
mod stays;
mod tags;
mod views;
mod window;
mod world;
