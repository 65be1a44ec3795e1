//! The server and the client, with the test playing the member.

mod access;
mod failover;
mod following;
mod rig;
mod sharing;
mod submitting;
