//! The workload driver and its audit. It uses only what any client could.
//!
//! A [`workload`] becomes a [`plan`] for each head, which is signed and [`run`]. That leaves
//! a [`history`], whose [`audit`] gives findings, which add up to a [`report`].

pub mod audit;
pub mod files;
pub mod history;
pub mod plan;
pub mod report;
pub mod run;
mod signing;
pub mod wallets;
pub mod workload;
