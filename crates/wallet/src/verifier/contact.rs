//! One member's node as `headwater_inquiry` asks it, with its signatures and hashes checked.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use headwater_book::Proven;
use headwater_client::Client;
use headwater_format::{Address, Header, TransferId};
use headwater_inquiry::{Member, Proofs, Round};
use headwater_store::{Movement, Party};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::Verifier;
use super::sayings::BARRIER_TIMEOUT;
use crate::Node;

const PARALLEL_READS: usize = 4;
/// Bounds the memory of a page whose rounds are larger than those before.
const MOST_SIFTED: usize = 12_000;
/// A page of a feed ends after this long, so that its reader sees progress.
const PAGE_TIME: Duration = Duration::from_secs(1);
const LONGEST_READ: Duration = Duration::from_secs(300);

pub struct Contact {
    verifier: Arc<Verifier>,
    pub(super) client: Client,
    member: usize,
    is_own: bool,
}

impl Contact {
    pub fn new(verifier: &Arc<Verifier>, Node { client, member, is_own }: Node) -> Self {
        Self { verifier: verifier.clone(), client, member, is_own }
    }

    pub fn into_node(self) -> Node {
        Node { client: self.client, member: self.member, is_own: self.is_own }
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
        self.verifier.proven_saved()
    }

    fn settled(&self) -> Option<u64> {
        self.verifier.settled()
    }

    fn has_only_links_from(&self, snapshot: u64) -> bool {
        self.verifier.has_only_links_from(snapshot)
    }

    async fn record(&self, account: Address) -> Result<Proven> {
        self.verifier.record(&self.client, account).await
    }

    async fn record_to_sign_on(&self, account: Address) -> Result<Proven> {
        self.verifier.record_to_sign_on(&self.client, account).await
    }

    async fn require_saved(&self, snapshot: u64, id: TransferId) -> Result<()> {
        self.verifier.require_saved(&self.client, snapshot, id).await
    }

    async fn require_saved_through(
        &self,
        snapshot: u64,
        address: Address,
        is_stalled: bool,
    ) -> Result<()> {
        let patience = if is_stalled { BARRIER_TIMEOUT } else { Duration::MAX };
        timeout(patience, self.verifier.require_saved_through(&self.client, snapshot, address))
            .await?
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

    fn rounds_at_hand(&self, wanted: RangeInclusive<u64>) -> Vec<Arc<Round>> {
        self.verifier.recent.run(wanted)
    }

    async fn scan(
        &self,
        party: Party,
        wanted: RangeInclusive<u64>,
    ) -> Result<(Vec<Movement>, u64)> {
        self.verifier.scans.read(party, *wanted.start(), || self.rounds(wanted.clone())).await
    }

    fn scan_at_hand(
        &self,
        party: Party,
        wanted: RangeInclusive<u64>,
    ) -> Option<(Vec<Movement>, u64)> {
        self.verifier.scans.at_hand(party, wanted)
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
