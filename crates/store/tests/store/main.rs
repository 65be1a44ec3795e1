//! The store, through its public interface.

mod answers;
mod checkpoints;
mod damage;
mod disks;
mod faults;
mod head;
mod history;
mod model;
mod payments;
mod stored_format;
