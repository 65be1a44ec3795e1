//! The server and the client, with the test playing the member.

mod access;
mod failover;
mod following;
mod idle_frames;
mod masking;
mod orders;
mod outages;
mod read_costs;
mod refusing;
mod returned_offers;
mod rig;
mod saved_balances;
mod sharing;
mod stale_deposits;
mod submitting;
mod summaries;
mod useless_replies;
mod withdrawals;
