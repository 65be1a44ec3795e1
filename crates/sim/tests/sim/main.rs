//! Scripted faults and random seeds. The world checks the promises at every step of each.

mod answers;
mod assertions;
mod disputes;
mod endpoints;
mod excuses;
mod expiry;
mod framing;
mod funding;
mod groups;
mod history;
mod junk;
mod leaders;
mod mass_close;
mod mates;
mod mutants;
mod owed_header;
mod relays;
mod restarts;
mod rivals;
mod schemes;
mod script;
mod seeds;
mod sole_honest;
mod sources;
mod stalls;
mod transfers;
