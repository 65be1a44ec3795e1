//! Reads what an account's payments came to from the head's feed, at whichever member reaches back.

use std::time::Duration;

use anyhow::Result;
use futures_util::{StreamExt, stream};
use headwater_client::api::{ApiError, MAX_LIMIT, PaymentsQuery};
use headwater_client::{Client, Error};
use headwater_format::{Address, HeadId};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;
use tracing::warn;

use crate::engine::{Event, Finding};
use crate::journal::Bookmark;
use crate::link::status_in;
use crate::mark::MarkReader;

const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// An account has at most one.
pub struct Search {
    pub account: usize,
    pub address: Address,
    pub bookmark: Bookmark,
    /// The search ends when the other end is dropped.
    pub wanted: oneshot::Sender<()>,
}

pub async fn serve_searches(
    members: &[Client],
    head: HeadId,
    mut searches: mpsc::UnboundedReceiver<Search>,
    events: mpsc::Sender<Event>,
) {
    let events = &events;
    let search = async |Search { account, address, bookmark, mut wanted }| {
        let (cursor, marks) = (bookmark.snapshot.to_string(), MarkReader::default());
        let reader = Reader { head, events, account, address, cursor, marks };
        tokio::select! {
            () = reader.run(members, bookmark.may_skip) => {}
            () = wanted.closed() => {}
        }
    };
    stream::poll_fn(|context| searches.poll_recv(context)).for_each_concurrent(None, search).await;
}

struct Reader<'a> {
    head: HeadId,
    events: &'a mpsc::Sender<Event>,
    account: usize,
    address: Address,
    cursor: String,
    marks: MarkReader,
}

impl Reader<'_> {
    async fn run(mut self, members: &[Client], may_skip: bool) {
        loop {
            let mut starts = Vec::new();
            for member in members {
                let Err(error) = self.read_to_end(member).await else {
                    return self.tell(Finding::End).await;
                };
                if let Some(Error::Api(ApiError { history_from, .. })) = error.downcast_ref() {
                    starts.extend(*history_from);
                }
            }
            match starts.into_iter().min() {
                Some(start) if may_skip => {
                    let (account, from) = (self.address, &self.cursor);
                    warn!(%account, from, to = start, "skipping snapshots that no member keeps");
                    self.cursor = start.to_string();
                    continue;
                }
                Some(history_from) => self.tell(Finding::Gap { history_from }).await,
                None => {}
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn read_to_end(&mut self, member: &Client) -> Result<()> {
        status_in(self.head, member).await?;
        loop {
            let from = Some(self.cursor.clone());
            let query = PaymentsQuery { from, limit: Some(MAX_LIMIT), wait_ms: None };
            let page = member.payments(&self.address, &query).await?;
            let endings = page.payments.into_iter().filter_map(|it| self.marks.read(it)).collect();
            self.tell(Finding::Endings(endings)).await;
            if page.caught_up {
                return Ok(());
            }
            anyhow::ensure!(page.next != self.cursor, "it cannot say that this is all");
            self.cursor = page.next;
        }
    }

    async fn tell(&self, finding: Finding) {
        let _ = self.events.send(Event::Found { account: self.account, finding }).await;
    }
}
