//! All that the last release stored opens whole. README.md describes the data.

mod books;
mod closed;
mod fixture;
mod open;
mod pruned;
