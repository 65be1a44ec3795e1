//! The store, through its public interface.

mod answers;
mod checkpoints;
mod damage;
mod disks;
mod faults;
mod head;
mod history;
mod model;
mod object_store;
mod payments;
mod recycling;
mod stored_format;
