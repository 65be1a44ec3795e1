//! One member's node as `headwater_inquiry` asks it, with its signatures and hashes checked.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::OptionFuture;
use futures_util::{StreamExt, stream};
use headwater_book::Proven;
use headwater_client::Client;
use headwater_format::{Address, Header, TransferId};
use headwater_inquiry::{Member, Proofs, Round};
use headwater_store::{Movement, Party};
use tokio::task::JoinSet;
use tokio::time::{sleep_until, timeout};

use super::sayings::BARRIER_TIMEOUT;
use super::{Kept, Verifier};
use crate::Node;

const PARALLEL_READS: usize = 4;
/// Bounds the memory of a page whose rounds are larger than those before.
const MOST_SIFTED: usize = 12_000;
/// A page of a feed ends after this long, so that its reader sees progress.
const PAGE_TIME: Duration = Duration::from_secs(1);
const LONGEST_READ: Duration = Duration::from_secs(300);
/// A busy head saves a round within this, however far apart its members are.
const NEWS_PATIENCE: Duration = Duration::from_millis(100);
/// Each fetch costs two requests and the members' signatures, however few rounds it brings.
const NEWS_GAP: Duration = Duration::from_millis(10);

pub struct Contact {
    pub(super) verifier: Arc<Verifier>,
    kept: Arc<Kept>,
    pub(super) client: Client,
    member: usize,
    is_own: bool,
}

impl Contact {
    pub fn new(verifier: &Arc<Verifier>, Node { client, member, is_own }: Node) -> Self {
        Self { verifier: verifier.clone(), kept: verifier.kept(), client, member, is_own }
    }

    pub fn into_node(self) -> Node {
        Node { client: self.client, member: self.member, is_own: self.is_own }
    }

    /// Stayers prove only records of their new life. The node of a member that was left out has this one.
    async fn record_at_stop(&self, account: Address, last: Header) -> Result<Proven> {
        if self.client.status().await?.member.condition.has_ended()
            && let Ok(proven) = self.verifier.record_to_sign_on(&self.client, account).await
            && proven.snapshot == last.number
        {
            return Ok(proven);
        }
        self.verifier.records.at(self, account, &last).await
    }
}

impl Verifier {
    /// A proof is the same whichever member gives it.
    pub(super) fn proofs_of(self: &Arc<Self>, client: &Client) -> Contact {
        Contact::new(self, Node { client: client.clone(), member: 0, is_own: false })
    }
}

impl Member for Contact {
    fn number(&self) -> usize {
        self.member
    }

    fn is_own(&self) -> bool {
        self.is_own
    }

    fn reads_all(&self) -> bool {
        self.verifier.reads_all
    }

    fn is_long_read(&self, rounds: u64) -> bool {
        self.verifier.pace.time_for(rounds) > LONGEST_READ
    }
}

impl Proofs for Contact {
    fn proven_saved(&self) -> u64 {
        let saved = self.verifier.proven_saved();
        self.verifier.require_life_of(&self.kept).map_or(0, |()| saved)
    }

    fn settled(&self) -> Option<u64> {
        self.verifier.settled()
    }

    fn has_only_links_from(&self, snapshot: u64) -> bool {
        self.verifier.has_only_links_from(snapshot)
    }

    async fn record(&self, account: Address) -> Result<Proven> {
        self.verifier.require_confirmed(&self.client).await?;
        self.record_to_sign_on(account).await
    }

    async fn record_to_sign_on(&self, account: Address) -> Result<Proven> {
        let is_confirmed = self.verifier.is_confirmed_for(&self.client);
        let proven = match self.verifier.stop_header() {
            Some(last) => Box::pin(self.record_at_stop(account, last)).await?,
            None => self.verifier.record_to_sign_on(&self.client, account).await?,
        };
        if is_confirmed {
            self.verifier.records.note(account, &proven);
        }
        Ok(proven)
    }

    async fn require_saved(&self, snapshot: u64, id: TransferId) -> Result<()> {
        self.verifier.require_saved(&self.client, snapshot, id).await?;
        self.verifier.require_life_of(&self.kept)
    }

    async fn require_saved_through(
        &self,
        snapshot: u64,
        address: Address,
        is_stalled: bool,
    ) -> Result<()> {
        let patience = if is_stalled { BARRIER_TIMEOUT } else { Duration::MAX };
        timeout(patience, self.verifier.require_saved_through(&self.client, snapshot, address))
            .await??;
        self.verifier.require_life_of(&self.kept)
    }

    async fn newest_header(&self) -> Result<Header> {
        self.verifier.newest_header(&self.client).await
    }

    async fn latest_header(&self) -> Result<Header> {
        self.verifier.latest_header(&self.client).await
    }

    async fn header_with_paid(&self, snapshot: u64) -> Result<(Header, u64)> {
        self.verifier.header_with_paid(&self.client, snapshot).await
    }

    async fn rounds(&self, wanted: RangeInclusive<u64>) -> Result<Vec<Arc<Round>>> {
        self.verifier.rounds(&self.client, wanted).await
    }

    async fn new_rounds(&self, first: u64) -> Option<Result<Vec<Arc<Round>>>> {
        let is_new = || self.rounds_at_hand(first..=first).is_empty();
        let fetching = async {
            let mut turn =
                OptionFuture::from(is_new().then(|| self.verifier.news_due.lock())).await;
            if let Some(due) = turn.as_deref_mut().filter(|_| is_new()) {
                sleep_until(*due).await;
                *due = tokio::time::Instant::now() + NEWS_GAP;
            }
            self.rounds(first..=u64::MAX).await
        };
        timeout(NEWS_PATIENCE, fetching).await.ok()
    }

    /// The reader's own fetch waits for this one, and meets any error again.
    fn expect_read(&self, wanted: RangeInclusive<u64>) {
        let (verifier, client) = (self.verifier.clone(), self.client.clone());
        tokio::spawn(async move { verifier.rounds(&client, wanted).await.is_ok() });
    }

    fn rounds_at_hand(&self, wanted: RangeInclusive<u64>) -> Vec<Arc<Round>> {
        self.kept.recent.run(wanted)
    }

    async fn scan(
        &self,
        party: Party,
        wanted: RangeInclusive<u64>,
    ) -> Result<(Vec<Movement>, u64)> {
        self.kept.scans.read(party, *wanted.start(), || self.rounds(wanted.clone())).await
    }

    fn scan_at_hand(
        &self,
        party: Party,
        wanted: RangeInclusive<u64>,
    ) -> Option<(Vec<Movement>, u64)> {
        self.kept.scans.at_hand(party, wanted)
    }

    /// It reads several stretches at once. If one fails after the first, the next page meets that error.
    async fn sift<T: Send + 'static>(
        &self,
        stretches: Vec<RangeInclusive<u64>>,
        pick: impl Fn(&Round) -> Vec<T> + Copy + Send + Sync + 'static,
    ) -> Result<(Vec<T>, Option<u64>)> {
        let began = Instant::now();
        let read = |verifier: Arc<Verifier>, client: Client, wanted: RangeInclusive<u64>| async move {
            let (mut found, (mut next, last)) = (Vec::new(), wanted.into_inner());
            loop {
                let rounds = verifier.rounds(&client, next..=last).await?;
                found.extend(rounds.iter().flat_map(|it| pick(it)));
                next += rounds.len() as u64;
                if next > last || found.len() >= MOST_SIFTED || began.elapsed() > PAGE_TIME {
                    return anyhow::Ok((found, next - 1, next > last));
                }
            }
        };
        // Decoding takes most of the time, so each has a task of its own, which ends with the page.
        let apart = |wanted| {
            let mut task = JoinSet::new();
            task.spawn(read(self.verifier.clone(), self.client.clone(), wanted));
            async move { task.join_next().await.context("stopping")?? }
        };
        let mut reads = stream::iter(stretches).map(apart).buffered(PARALLEL_READS);
        let (mut found, mut through) = (Vec::new(), None);
        while let Some(read) = reads.next().await {
            let (more, last, is_whole) = match read {
                Ok(read) => read,
                Err(error) if through.is_none() || error.is::<super::Lie>() => return Err(error),
                Err(_) => return Ok((found, through)),
            };
            (_, through) = (found.extend(more), Some(last));
            if !is_whole || found.len() >= MOST_SIFTED || began.elapsed() > PAGE_TIME {
                return Ok((found, through));
            }
        }
        Ok((found, None))
    }

    fn page_timer(&self) -> impl Fn() -> bool {
        let began = Instant::now();
        move || began.elapsed() > PAGE_TIME
    }
}
