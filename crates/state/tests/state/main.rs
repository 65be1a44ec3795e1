//! The state through its public interface.

mod accounts;
mod against_model;
mod amendments;
mod checkpoints;
mod fixture;
mod offers;
mod own_lane;
mod paging;
mod room;
mod roots;
mod rules;
mod stays;
mod traffic;
mod version_1;
