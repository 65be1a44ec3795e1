//! Tests of the real program, on real processes, sockets and disks.

mod api;
mod bench;
mod broken_disks;
mod commands;
mod endpoints;
mod exit;
mod group;
mod history;
mod hosting;
mod joining;
mod ledger_path;
mod limited_answers;
mod limited_tokens;
mod links;
mod main_ledger;
mod other_heads;
mod payment_files;
mod reconcile;
mod restarts;
mod revoking;
mod room;
mod statements;
mod support;
mod upgrade;
mod upkeep;
mod wallet;
