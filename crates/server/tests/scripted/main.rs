//! The server and the client, with the test playing the member.

mod access;
mod failover;
mod following;
mod masking;
mod refusing;
mod rig;
mod sharing;
mod submitting;
