//! Tests of the real program, on real processes, sockets and disks.

mod commands;
mod joining;
mod links;
mod restarts;
mod support;
