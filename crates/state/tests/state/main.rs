//! The state through its public interface.

mod against_model;
mod checkpoints;
mod fixture;
mod model;
mod paging;
mod rules;
mod traffic;
