//! The store, through its public interface.

mod answers;
mod books;
mod carried;
mod checkpoints;
mod chosen;
mod damage;
mod disks;
mod drawers;
mod ends;
mod faults;
mod forecasts;
mod head;
mod held_back;
mod history;
mod lost_ends;
mod model;
mod object_store;
mod other_files;
mod payments;
mod read_costs;
mod recycling;
mod settled;
mod statements;
mod stored_format;
mod unreadable;
mod volumes;
