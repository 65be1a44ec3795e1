//! Scripted faults and random seeds. The world checks the promises at every step of each.

mod disputes;
mod funding;
mod mass_close;
mod mutants;
mod restarts;
mod script;
mod seeds;
mod transfers;
