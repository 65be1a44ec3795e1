//! Real guards against the real ledger core. The heads themselves are scripted.

mod amendments;
mod disputes;
mod fuel;
mod funding;
mod late_gains;
mod rivals;
mod scale;
mod world;
