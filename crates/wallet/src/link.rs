//! The connection to one member at a time: transfers out; answers, listings and status in.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, stream};
use headwater_client::api::{Condition, MAX_LIMIT, PageQuery, ServerFrame, Status};
use headwater_client::{Client, Error};
use headwater_format::{Address, Answer, HeadId};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};

use crate::engine::{Event, Link, Listing};

const STATUS_INTERVAL: Duration = Duration::from_millis(250);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// A member that is not saving, or does not know an outcome, is kept this long if there are others.
const SHORTEST_TURN: Duration = Duration::from_secs(5);
/// Merging brings an account with more entries than this back within sight.
const MAX_LISTED_ENTRIES: usize = 16_000;
const LISTINGS_AT_ONCE: usize = 8;

/// Takes the members in turn, for ever.
pub async fn keep_linked(members: &[Client], head: HeadId, events: mpsc::Sender<Event>) {
    let mut complaints = vec![String::new(); members.len()];
    for (index, client) in members.iter().enumerate().cycle() {
        let turn = Turn { client, head, events: &events, has_others: members.len() > 1 };
        let Err(why) = turn.run(&mut complaints[index]).await;
        let why = format!("{why:#}");
        if complaints[index] != why {
            warn!(member = client.url(), why, "cannot use this member now; payments are kept");
            complaints[index] = why;
        }
        let _ = events.send(Event::Unlinked).await;
        sleep(RETRY_PAUSE).await;
    }
}

/// Fails unless the member is in `head`.
pub async fn status_in(head: HeadId, client: &Client) -> Result<Status> {
    let status = timeout(STATUS_TIMEOUT, client.status()).await;
    let status = status.context("it does not answer")??.member;
    ensure!(status.head == head, "it is in head {}, not in the manifest's", status.head);
    Ok(status)
}

struct Turn<'a> {
    client: &'a Client,
    head: HeadId,
    events: &'a mpsc::Sender<Event>,
    has_others: bool,
}

impl Turn<'_> {
    async fn run(&self, complaint: &mut String) -> Result<Infallible> {
        self.status().await?;
        let (mut sender, mut receiver) = self.client.stream().await?;
        let (transfers, mut to_send) = mpsc::unbounded_channel();
        let (listings, mut to_list) = mpsc::unbounded_channel();
        self.tell(Event::Linked(Link { url: self.client.url().into(), transfers, listings }))
            .await?;
        info!(member = self.client.url(), "connected");
        let (began, is_ignorant) = (Instant::now(), AtomicBool::new(false));

        let sending = async {
            loop {
                sender.submit(&to_send.recv().await.context("stopping")?).await?;
            }
        };
        let receiving = async {
            loop {
                if let ServerFrame::Answers(answers) = receiver.next().await? {
                    is_ignorant.fetch_or(answers.iter().any(|it| it.1 == Answer::Unknown), Relaxed);
                    complaint.clear();
                    self.tell(Event::Answers(answers)).await?;
                }
            }
        };
        let listing = async {
            let wanted = stream::poll_fn(|context| to_list.poll_recv(context));
            let list = |(account, address)| self.list(account, address);
            wanted.for_each_concurrent(LISTINGS_AT_ONCE, list).await;
            bail!("stopping")
        };
        let watching = async {
            loop {
                let status = self.status().await?;
                if self.has_others && began.elapsed() >= SHORTEST_TURN {
                    let is_sound =
                        matches!(status.condition, Condition::Saving | Condition::Settled);
                    ensure!(is_sound, "its condition is {:?}", status.condition);
                    ensure!(!is_ignorant.load(Relaxed), "its history is too short for a payment");
                }
                self.tell(Event::Status(Box::new(status))).await?;
                sleep(STATUS_INTERVAL).await;
            }
        };
        tokio::select! {
            ended = sending => ended,
            ended = receiving => ended,
            ended = listing => ended,
            ended = watching => ended,
        }
    }

    async fn status(&self) -> Result<Status> {
        status_in(self.head, self.client).await
    }

    async fn list(&self, account: usize, address: Address) {
        let listing = self.entries(&address).await.ok();
        if listing.is_none() {
            sleep(RETRY_PAUSE).await;
        }
        let _ = self.tell(Event::Listed { account, listing }).await;
    }

    async fn entries(&self, address: &Address) -> Result<Listing, Error> {
        let (mut entries, mut after) = (Vec::new(), None);
        loop {
            let page =
                self.client.entries(address, PageQuery { after, limit: Some(MAX_LIMIT) }).await?;
            entries.extend(page.entries);
            after = page.next;
            if after.is_none() || entries.len() >= MAX_LISTED_ENTRIES {
                return Ok(Listing { entries, is_complete: after.is_none() });
            }
        }
    }

    async fn tell(&self, event: Event) -> Result<()> {
        self.events.send(event).await.ok().context("stopping")
    }
}
