//! All that one address did, from every round or from those that a member names.
//! See `journal/decisions/reading-every-round.md`.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use headwater_client::Client;
use headwater_client::api::{MAX_LIMIT, PaymentsQuery};
use headwater_format::{Address, Asset};
use headwater_store::{Cursor, Lens, Movement, MovementKind, Party};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::recent::Round;
use super::{NEAR_ROUNDS, Verifier, lie, stretches};
use crate::Node;
use crate::cursors::{read_through, stopped_in};

/// A page ends with the round that gives it this many, so that a reader who is behind walks little twice.
const PAGE_MOVEMENTS: usize = 2 * MAX_LIMIT;
/// The same for a reader with a low limit. Not every movement is one of its items.
const SHORT_PAGE_MOVEMENTS: usize = 256;
/// So many in the rounds at hand make a page for a reader that [`Depth::follows`].
const EARLY_MOVEMENTS: usize = 64;
/// While a party is busy, so many rounds are read without asking which of them concern it.
const UNNAMED_ROUNDS: u64 = 64;
const PARALLEL_READS: usize = 4;
/// Bounds the memory of a page whose rounds are larger than those before.
const MOST_SIFTED: usize = 12_000;
/// A page of a feed ends after this long, so that its reader sees progress.
pub const PAGE_TIME: Duration = Duration::from_secs(1);
/// Past this and the way to the member, the head is stalled.
const BARRIER_TIMEOUT: Duration = Duration::from_secs(1);
const LONGEST_READ: Duration = Duration::from_secs(300);

/// A member could leave rounds out of those that it names. This says where that does no harm.
#[derive(Clone, Copy)]
pub struct Depth {
    /// Through this snapshot the address had no key, so there is nothing to hide.
    pub since: u64,
    /// The reader would notice.
    pub can_check: bool,
    /// The reader waits for news, so it would rather have some now than hear that they are all.
    pub follows: bool,
    /// The most items that the reader takes. The rest of a page is made again for its next.
    pub limit: Option<usize>,
}

/// All that an address did in some rounds.
pub struct Feed {
    pub movements: Vec<Movement>,
    pub through: u64,
    /// The member's newest snapshot, if the page is the last.
    pub end: Option<u64>,
    /// See [`headwater_book::Spends::is_far_behind`].
    pub is_far_behind: bool,
}

impl Verifier {
    pub(crate) async fn feed(
        self: &Arc<Self>,
        Node { client, is_own, .. }: &Node,
        (party, lens): (Party, Lens),
        from: Cursor,
        depth: Depth,
    ) -> Result<Feed> {
        let (start, is_own) = (from.snapshot.max(1), *is_own && !self.reads_all);
        let proven = self.proven_saved();
        // Certified, as a number that is yet to come would move the cursor past rounds that nobody has read.
        let is_early = async || anyhow::Ok(depth.since <= self.newest_header(client).await?.number);
        let mut feed = if is_own || (depth.can_check && !self.reads_all) {
            self.named_rounds(client, (party, lens), start..=u64::MAX, depth).await?
        } else if start <= depth.since && is_early().await? {
            self.named_rounds(client, (party, lens), start..=depth.since, depth).await?
        } else {
            self.every_round(client, party, start).await?
        };
        feed.movements.retain_mut(|it| it.cursor >= from && lens.show(it));
        self.keep_saved(client, address_of(party), &mut feed, start).await?;
        feed.end = feed.end.filter(|end| Some(*end) >= self.settled());
        ensure!(
            feed.end.is_none_or(|end| end >= proven),
            "it calls an old snapshot the newest, as snapshot {proven} is saved"
        );
        Ok(feed)
    }

    /// Ends the page before the first round that is not proven saved.
    async fn keep_saved(
        &self,
        client: &Client,
        address: Address,
        feed: &mut Feed,
        start: u64,
    ) -> Result<()> {
        // A transfer has its receipt in a stall too, and a deposit has none.
        let is_transfer = |it: &&Movement| !matches!(it.kind, MovementKind::Deposit { .. });
        if let Some(last) = feed.movements.iter().rfind(is_transfer) {
            self.require_saved(client, last.cursor.snapshot, last.id).await?;
        }
        let is_stalled = feed.end.is_none();
        let patience = if is_stalled { BARRIER_TIMEOUT } else { Duration::MAX };
        let proving = self.require_saved_through(client, feed.through, address);
        if feed.through >= start
            && let Ok(Err(error)) = timeout(patience, proving).await
            && (error.is::<super::Lie>() || (!is_stalled && self.proven_saved() < start))
        {
            return Err(error);
        }
        let last = self.proven_saved().max(start - 1);
        if feed.through > last {
            feed.movements.retain(|it| it.cursor.snapshot <= last);
            (feed.through, feed.end) = (last, None);
        }
        Ok(())
    }

    fn takes_over(&self, limit: Duration, rounds: u64) -> bool {
        !self.reads_all && self.pace.time_for(rounds) > limit
    }

    async fn every_round(&self, client: &Client, party: Party, start: u64) -> Result<Feed> {
        let (end, is_all) = end_of(client).await?;
        let (began, mut found, mut next) = (Instant::now(), Vec::new(), start);
        while next <= end && began.elapsed() <= PAGE_TIME && found.len() < PAGE_MOVEMENTS {
            match self.scans.read(party, next, || self.rounds(client, next..=end)).await {
                Ok((more, last)) => (_, next) = (found.extend(more), last + 1),
                // The next page gets that error, and what is read so far is not lost with it.
                Err(error) if next > start && !error.is::<super::Lie>() => break,
                Err(error) => return Err(error),
            }
        }
        let is_far_behind = self.takes_over(LONGEST_READ, end.saturating_sub(next))
            && self.takes_over(
                LONGEST_READ,
                self.newest_header(client).await?.number.saturating_sub(next),
            );
        let (through, end) = (next - 1, (is_all && next > end).then_some(end));
        Ok(Feed { movements: found, through, end, is_far_behind })
    }

    /// Reads the rounds at hand, and more if the party is in the last few. It is then likely to be in
    /// most, and a member's list of its movements would cost more than the rounds do.
    async fn while_busy(
        &self,
        client: &Client,
        (party, lens): (Party, Lens),
        wanted: RangeInclusive<u64>,
        (enough, most): (usize, usize),
    ) -> Result<Feed> {
        let (through, last) = (wanted.start() - 1, *wanted.end());
        let mut feed = Feed { movements: Vec::new(), through, end: None, is_far_behind: false };
        let add = |feed: &mut Feed, rounds: Vec<Arc<Round>>| {
            rounds.iter().all(|round| {
                feed.movements.extend(round.movements(lens, party));
                feed.through += 1;
                feed.movements.len() < most
            })
        };
        let is_busy = |through: u64| {
            let near = (through.saturating_sub(NEAR_ROUNDS)..=through).rev();
            let mut rounds = near.flat_map(|it| self.recent.run(it..=it));
            rounds.any(|it| it.movements(lens, party).next().is_some())
        };
        while let rounds = self.recent.run(feed.through + 1..=last)
            && !rounds.is_empty()
            && add(&mut feed, rounds)
        {}
        if feed.movements.len() < enough && is_busy(feed.through) {
            let (end, is_all) = end_of(client).await?;
            let most = end.min(last).min(feed.through + UNNAMED_ROUNDS);
            while feed.through < most
                && let rounds = self.rounds(client, feed.through + 1..=most).await?
                && add(&mut feed, rounds)
            {}
            feed.end = (is_all && feed.through >= end).then_some(feed.through);
        }
        Ok(feed)
    }

    async fn named_rounds(
        self: &Arc<Self>,
        client: &Client,
        (party, lens): (Party, Lens),
        wanted: RangeInclusive<u64>,
        depth: Depth,
    ) -> Result<Feed> {
        let most = depth.limit.map_or(PAGE_MOVEMENTS, |limit| SHORT_PAGE_MOVEMENTS.max(2 * limit));
        let enough = if depth.follows { EARLY_MOVEMENTS } else { most };
        let last = *wanted.end();
        let first = self.while_busy(client, (party, lens), wanted, (enough, most)).await?;
        if first.end.is_some() || first.movements.len() >= enough {
            return Ok(first);
        }
        let (mut found, next) = (first.movements, first.through + 1);
        let (from, limit) = (Some(next.to_string()), Some(MAX_LIMIT));
        let query = PaymentsQuery { from, limit, ..feed_query(party, lens) };
        let page = client.payments(&address_of(party), &query).await?;
        let mut named: BTreeSet<_> = page.payments.iter().map(|it| it.snapshot).collect();
        // Movements that the lens hides can fill a page. Rounds are read whole, so the next page
        // begins after the one in which this one has stopped.
        named.extend(stopped_in(&page.next));
        let said = read_through(&page.next).ok_or_else(|| lie("its cursor has no snapshot"))?;
        let said = named.last().map_or(said, |last| said.max(*last)).max(next - 1);
        let named = named.into_iter().filter(|it| (next..=last).contains(it));
        let pick = move |it: &Round| it.movements(lens, party).collect();
        let (more, cut_at) = self.sift(client, stretches(named.collect()), pick).await?;
        found.extend(more);
        let whole = said.min(last).max(next - 1);
        let through = cut_at.unwrap_or(whole);
        let end = (page.caught_up && said == through).then_some(said);
        Ok(Feed { movements: found, through, end, is_far_behind: false })
    }

    /// What `pick` finds in these rounds, of which several stretches are read at once. If it stops
    /// early, it also gives the last that it has read. The next page then meets any error.
    pub(super) async fn sift<T: Send + 'static>(
        self: &Arc<Self>,
        client: &Client,
        stretches: Vec<RangeInclusive<u64>>,
        pick: impl Fn(&Round) -> Vec<T> + Copy + Send + Sync + 'static,
    ) -> Result<(Vec<T>, Option<u64>)> {
        let began = Instant::now();
        let read = |verifier: Arc<Self>, client: Client, wanted: RangeInclusive<u64>| async move {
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
            task.spawn(read(self.clone(), client.clone(), wanted));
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
}

/// Has a member list at least what the lens shows.
pub fn feed_query(party: Party, Lens { asset, offers }: Lens) -> PaymentsQuery {
    let (sub_accounts, all_assets) =
        (matches!(party, Party::Account(_)), asset != Some(Asset::COIN));
    PaymentsQuery { sub_accounts, all_assets, offers, ..Default::default() }
}

/// A wallet reads only addresses and accounts.
pub fn address_of(party: Party) -> Address {
    match party {
        Party::Address(address) | Party::Account(address) => address,
        Party::Owner(_) | Party::Everyone => unreachable!("a wallet has no such feed"),
    }
}

/// The member's newest saved snapshot, and whether that is behind the read barrier.
async fn end_of(client: &Client) -> Result<(u64, bool)> {
    let saved = async || anyhow::Ok((client.status().await?.member.saved, false));
    let late = async {
        sleep(BARRIER_TIMEOUT).await;
        let (began, saved) = (Instant::now(), saved().await);
        sleep(began.elapsed()).await;
        saved
    };
    tokio::select! {
        biased;
        barrier = client.barrier() => match barrier {
            Ok(end) => Ok((end, true)),
            Err(_) => saved().await,
        },
        saved = late => saved,
    }
}
