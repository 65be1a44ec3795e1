//! Real guards against the real ledger core. The heads themselves are scripted.

mod amendments;
mod contests;
mod disputes;
mod fuel;
mod fuel_search;
mod funding;
mod leavers;
mod rivals;
mod scale;
mod stays;
mod waves;
mod world;
