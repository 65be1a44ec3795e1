//! What a port needs to know of those behind it.

use std::fmt::Display;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::BoxFuture;
use headwater_head::LinkId;
use tokio::net::TcpStream;

use super::ends::{Remote, Second};
use super::secure::Stream;
use crate::driver::Inputs;

/// What differs between the ports: who is behind them, and how they prove it.
pub trait Parties: Send + Sync + 'static {
    type Name: Clone + Ord + Display + Send + Sync;
    /// The addresses, as the settings give them.
    type Book: Send + Sync;

    /// What the log calls one of them.
    const NOUN: &str;
    const LONGEST_REDIAL: Duration;
    /// The wait after a failed dial is at least half of this.
    const FIRST_REDIAL: Duration;
    /// The wait after very many failures, if it is longer.
    const GONE_REDIAL: Option<Duration>;
    /// Processes start at different times, so the first failures are not worth a warning.
    const QUIET_FAILURES: u32;

    /// Each has its own task, so that a frozen node delays no other.
    fn slots(&self) -> usize;
    fn contact(&self, book: &Self::Book, slot: usize) -> Option<Contact<Self::Name>>;
    /// None if the connection has joined a link that exists.
    fn accept(
        &self,
        socket: TcpStream,
    ) -> impl Future<Output = Result<Option<Proven<Self::Name>>>> + Send;
    fn dial(
        &self,
        socket: TcpStream,
        name: &Self::Name,
    ) -> impl Future<Output = Result<Proven<Self::Name>>> + Send;
}

#[derive(Clone, PartialEq)]
pub struct Contact<Name> {
    pub name: Name,
    /// `host:port`. It is resolved at each dial.
    pub address: String,
    pub turn: Turn,
}

/// When this side dials a party that has no link.
#[derive(Clone, Copy, PartialEq)]
pub enum Turn {
    First,
    Second,
    /// Only once the other side has had ample time, as two links at once would cost an election.
    Late,
}

pub struct Proven<Name> {
    pub name: Name,
    pub remote: Remote,
    pub stream: Stream,
    /// For a peer's bulk data.
    pub second: Option<Second>,
    pub beside: Option<Beside>,
}

/// Work that lasts as long as a link does. If it fails, so does the link.
pub type Beside = Box<dyn FnOnce(LinkId, Inputs) -> BoxFuture<'static, Result<()>> + Send>;
