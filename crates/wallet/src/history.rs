//! Reads what an account's payments came to from the head's feed, at whichever member reaches back.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use headwater_client::api::{ApiError, MAX_LIMIT, PaymentsQuery};
use headwater_client::{Client, Error};
use headwater_format::{Address, HeadId};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;
use tracing::warn;

use crate::engine::Event;
use crate::link::status_in;
use crate::mark::{MarkReader, Spend};

const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// An account has at most one.
pub struct Search {
    pub account: usize,
    pub query: Query,
    /// The search ends when the other end is dropped.
    pub wanted: oneshot::Sender<()>,
}

#[derive(Clone, Copy)]
pub struct Query {
    pub address: Address,
    pub from: u64,
    /// Whether to go on after a gap.
    pub may_skip: bool,
}

pub enum Finding {
    Spends(Vec<Spend>),
    Gap {
        history_from: u64,
    },
    /// The search has passed this snapshot.
    End {
        saved: u64,
    },
}

pub async fn serve_searches(
    members: &[Client],
    head: HeadId,
    mut searches: mpsc::UnboundedReceiver<Search>,
    events: mpsc::Sender<Event>,
) {
    let events = &events;
    let search = async |Search { account, query, mut wanted }| {
        let tell = |finding| async move {
            let _ = events.send(Event::Found { account, finding }).await;
        };
        tokio::select! {
            () = read(members, head, query, tell) => {}
            () = wanted.closed() => {}
        }
    };
    stream::poll_fn(|context| searches.poll_recv(context)).for_each_concurrent(None, search).await;
}

/// Tries until it has told the end.
pub async fn read<Told: Future<Output = ()>>(
    members: &[Client],
    head: HeadId,
    Query { address, from, may_skip }: Query,
    mut tell: impl FnMut(Finding) -> Told,
) {
    let mut reader =
        Reader { head, address, cursor: from.to_string(), marks: MarkReader::default() };
    let mut complaints = vec![String::new(); members.len()];
    loop {
        let mut starts = Vec::new();
        for (member, complaint) in members.iter().zip(&mut complaints) {
            let error = match reader.read_to_end(member, &mut tell).await {
                Ok(saved) => return tell(Finding::End { saved }).await,
                Err(error) => error,
            };
            let why = format!("{error:#}");
            match error.downcast_ref() {
                Some(Error::Api(ApiError { history_from: Some(start), .. })) => starts.push(*start),
                _ if *complaint == why => {}
                _ => warn!(member = member.url(), why, "cannot read this member's history now"),
            }
            *complaint = why;
        }
        if let Some(history_from) = starts.into_iter().min() {
            tell(Finding::Gap { history_from }).await;
            if may_skip {
                reader.cursor = history_from.to_string();
                continue;
            }
        }
        sleep(RETRY_PAUSE).await;
    }
}

struct Reader {
    head: HeadId,
    address: Address,
    cursor: String,
    marks: MarkReader,
}

impl Reader {
    /// Gives a snapshot that the end is not before.
    async fn read_to_end<Told: Future<Output = ()>>(
        &mut self,
        member: &Client,
        tell: &mut impl FnMut(Finding) -> Told,
    ) -> Result<u64> {
        let saved = status_in(self.head, member).await?.saved;
        loop {
            let from = Some(self.cursor.clone());
            let query = PaymentsQuery { from, limit: Some(MAX_LIMIT), wait_ms: None };
            let page = member.payments(&self.address, &query).await?;
            let spends = page.payments.into_iter().filter_map(|it| self.marks.read(it)).collect();
            tell(Finding::Spends(spends)).await;
            if page.caught_up {
                return Ok(saved);
            }
            ensure!(page.next != self.cursor, "it cannot say that this is all");
            self.cursor = page.next;
        }
    }
}
