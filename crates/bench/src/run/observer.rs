//! Watches one head for the audit: fetches every snapshot, and tries reads at each member.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use headwater_client::Client;
use headwater_client::api::{
    Condition, Follow, MAX_LIMIT, SavedRound, ServerFrame, SnapshotsQuery,
};
use headwater_format::{Certificate, Page};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::Stage;
use super::board::Board;
use super::clock::Clock;
use crate::history::{NEVER, Probe, Read, Sighting, Snapshot, Unread};
use crate::plan::Custody;

/// Small fetches disturb a member less than large ones.
const FETCH_INTERVAL: Duration = Duration::from_millis(50);
const STRIPE_SNAPSHOTS: u64 = 64;
const STRIPES_AT_ONCE: usize = 12;
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// With more heads than this on a host, each is watched less often.
const HEADS_AT_FULL_RATE: usize = 10;
const CALL_PATIENCE: Duration = Duration::from_secs(5);
const FOLLOW_SPELL: Duration = Duration::from_millis(50);
/// At the end, for as long as no member gives anything new.
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(20);

pub struct Observer {
    board: Arc<Board>,
    /// By member, as are the next two.
    clients: Vec<Client>,
    vanishes_us: Vec<u64>,
    signed: Vec<AtomicU64>,
    slowdown: u32,
    /// Otherwise snapshots are fetched after the traffic, whose waits that would lengthen.
    may_lose_history: bool,
    pub seen: Mutex<Seen>,
}

#[derive(Default)]
pub struct Seen {
    pub snapshots: Vec<Snapshot>,
    pub probes: Vec<Probe>,
    pub sightings: Vec<Sighting>,
    /// Each with the reason.
    pub unread: Vec<(Unread, String)>,
}

impl Observer {
    pub fn new(stage: &Stage, head: usize, board: Arc<Board>, clients: Vec<Client>) -> Self {
        let (workload, members) = (&stage.workload, 0..clients.len());
        let vanishes_us =
            members.map(|it| workload.vanishes_us(head, it).unwrap_or(NEVER)).collect();
        let signed = clients.iter().map(|_| 0.into()).collect();
        let heads = (0..workload.head_count()).filter(|&head| stage.is_home_of(head)).count();
        let slowdown = heads.div_ceil(HEADS_AT_FULL_RATE).clamp(1, 10) as u32;
        let may_lose_history = workload.faults_of(head).next().is_some();
        let seen = Mutex::default();
        Self { board, clients, vanishes_us, signed, slowdown, may_lose_history, seen }
    }

    fn present(&self, now_us: u64) -> Vec<usize> {
        (0..self.clients.len()).filter(|&member| now_us < self.vanishes_us[member]).collect()
    }

    fn anyone(&self, clock: Clock) -> Option<usize> {
        rand::seq::IndexedRandom::choose(&self.present(clock.now_us())[..], &mut rand::rng())
            .copied()
    }

    pub fn fetched(&self) -> u64 {
        self.seen.lock().snapshots.len() as u64
    }

    /// Runs until dropped.
    pub async fn watch(&self, clock: Clock) {
        let fetching = async {
            if !self.may_lose_history {
                return;
            }
            loop {
                let told = self.board.told.load(Relaxed);
                if told > self.fetched() + STRIPE_SNAPSHOTS {
                    self.fetch_in_stripes(told, clock).await;
                }
                if !self.fetch(clock).await || self.fetched() >= told {
                    tokio::time::sleep(FETCH_INTERVAL * self.slowdown).await;
                }
            }
        };
        let probing = async {
            let mut ticks = tokio::time::interval(PROBE_INTERVAL * self.slowdown);
            let mut probes = FuturesUnordered::new();
            loop {
                tokio::select! {
                    _ = ticks.tick() => probes.extend(self.anyone(clock).map(|at| self.probe(at, clock))),
                    Some(()) = probes.next() => {}
                }
            }
        };
        tokio::join!(fetching, probing);
    }

    /// Returns whether it got anything.
    async fn fetch(&self, clock: Clock) -> bool {
        let snapshots = self.fetch_some(self.fetched(), MAX_LIMIT, clock).await;
        let got_some = !snapshots.is_empty();
        self.seen.lock().snapshots.extend(snapshots);
        got_some
    }

    async fn fetch_some(&self, after: u64, limit: usize, clock: Clock) -> Vec<Snapshot> {
        let Some(member) = self.anyone(clock) else { return Vec::new() };
        self.fetch_from(member, after, limit, clock).await.unwrap_or_default()
    }

    async fn fetch_from(
        &self,
        member: usize,
        after: u64,
        limit: usize,
        clock: Clock,
    ) -> Result<Vec<Snapshot>, String> {
        let query = SnapshotsQuery { after: Some(after), limit: Some(limit), wait_ms: None };
        let rounds = match timeout(CALL_PATIENCE, self.clients[member].history(query)).await {
            Ok(Ok(history)) => history.rounds,
            Ok(Err(error)) => return Err(format!("member {member}: {error}")),
            Err(_) => return Err(format!("member {member} gave no answer")),
        };
        let snapshot = |SavedRound { header, certificate, transfers }| {
            let (signatures, unpaid) =
                certificate.map(|c| (c.signatures, c.unpaid)).unwrap_or_default();
            let certificate = Certificate { header, signatures, unpaid };
            Snapshot { certificate, ids: transfers, fetched_us: clock.now_us() }
        };
        Ok(rounds.into_iter().map(snapshot).collect())
    }

    /// Fetches from several members at once, up to `last` or the first reply that brings nothing.
    async fn fetch_in_stripes(&self, last: u64, clock: Clock) {
        let stripe = async |after: u64| {
            let (count, mut snapshots) = (STRIPE_SNAPSHOTS.min(last - after) as usize, Vec::new());
            while snapshots.len() < count {
                let (next, left) = (after + snapshots.len() as u64, count - snapshots.len());
                let more = self.fetch_some(next, left, clock).await;
                if more.is_empty() {
                    return None;
                }
                snapshots.extend(more);
            }
            Some(snapshots)
        };
        let starts = (self.fetched()..last).step_by(STRIPE_SNAPSHOTS as usize);
        let stripes: Vec<_> = starts.map(stripe).collect();
        let mut stripes = futures_util::stream::iter(stripes).buffered(STRIPES_AT_ONCE);
        while let Some(Some(snapshots)) = stripes.next().await {
            self.seen.lock().snapshots.extend(snapshots);
        }
    }

    /// Fetches up to `number`, and to all that clients were told of, if any member has them.
    pub async fn catch_up(&self, number: u64, clock: Clock) {
        self.seen.lock().unread.retain(|it| it.0 != Unread::Snapshots);
        self.fetch_in_stripes(self.board.told.load(Relaxed), clock).await;
        let mut last_gain = Instant::now();
        while self.fetched() < number.max(self.board.told.load(Relaxed)) {
            if self.fetch(clock).await {
                last_gain = Instant::now();
            } else if last_gain.elapsed() > CATCH_UP_PATIENCE || self.anyone(clock).is_none() {
                if !self.fetch_from_all(clock).await {
                    return;
                }
            } else {
                tokio::time::sleep(FETCH_INTERVAL).await;
            }
        }
    }

    /// Returns whether it got anything. A snapshot is missing only if every member says so.
    async fn fetch_from_all(&self, clock: Clock) -> bool {
        let fetch = |member| self.fetch_from(member, self.fetched(), MAX_LIMIT, clock);
        let replies = join_all(self.present(clock.now_us()).into_iter().map(fetch)).await;
        let failure = replies.iter().find_map(|it| it.as_ref().err().cloned());
        let mut seen = self.seen.lock();
        let Some(more) = replies.into_iter().flatten().find(|it| !it.is_empty()) else {
            seen.unread.extend(failure.map(|why| (Unread::Snapshots, why)));
            return false;
        };
        seen.snapshots.extend(more);
        true
    }

    async fn probe(&self, member: usize, clock: Clock) {
        let Ok(Ok(status)) = timeout(CALL_PATIENCE, self.clients[member].status()).await else {
            return;
        };
        let (status, kept) = (status.member, status.history);
        let is_whole = kept.missing_snapshots == 0 && kept.stored_bytes.is_none();
        let mut probe = Probe {
            at_us: clock.now_us(),
            member,
            signed: self.signed[member].fetch_max(status.signed, Relaxed).max(status.signed),
            told: self.board.told.load(Relaxed),
            says_closing: matches!(status.condition, Condition::Closing | Condition::Settled),
            history: is_whole.then_some((kept.written_through, kept.bytes)),
            read: None,
            followed: Vec::new(),
        };
        let _ = timeout(CALL_PATIENCE, self.read(&mut probe)).await;
        self.seen.lock().probes.push(probe);
    }

    async fn read(&self, probe: &mut Probe) -> Result<(), headwater_client::Error> {
        let (client, signed) = (&self.clients[probe.member], &self.board.signed);
        // The key of a random output, so that busy keys are read most.
        let key = signed.plan.coins[rand::random_range(0..signed.plan.coins.len())].key;
        let balance = client
            .in_asset(signed.plan.asset_of_key(key))
            .balance(&signed.addresses[key as usize])
            .await?;
        probe.read = Some(Read { snapshot: balance.snapshot, key, amount: balance.amount });
        self.board.told.fetch_max(balance.snapshot, Relaxed);

        let (mut sender, mut receiver) = client.stream().await?;
        sender.follow(Follow { after: None, newest_only: true }).await?;
        let spell_end = tokio::time::Instant::now() + FOLLOW_SPELL;
        while let Ok(frame) = tokio::time::timeout_at(spell_end, receiver.next()).await {
            let ServerFrame::Snapshots(certificates) = frame? else { continue };
            for certificate in certificates {
                probe.followed.push(certificate.number());
                self.board.told.fetch_max(certificate.number(), Relaxed);
                self.sight(probe.member, &certificate);
            }
        }
        Ok(())
    }

    fn sight(&self, member: usize, certificate: &Certificate) {
        let (number, header_hash) = (certificate.number(), certificate.header.hash());
        self.seen.lock().sightings.push(Sighting { member, number, header_hash });
    }

    /// Asks each member that is left for its best certificate.
    pub async fn sight_all(&self, clock: Clock) {
        for member in self.present(clock.now_us()) {
            match self.clients[member].exit_kit().await {
                Ok(kit) => self.sight(member, &kit.certificate),
                Err(error) => {
                    let what = Unread::BestCertificate { member };
                    self.seen.lock().unread.push((what, error.to_string()));
                }
            }
        }
    }

    /// Every page of other owners that a member will give. Also fetches the snapshots up to theirs.
    pub async fn pages(&self, clock: Clock) -> Vec<Page> {
        const ATTEMPTS: usize = 3;
        let mut failure = None;
        for _ in 0..ATTEMPTS {
            let Some(member) = self.anyone(clock) else { break };
            let (snapshots, pages) = match self.read_pages(&self.clients[member]).await {
                Ok(read) => read,
                Err(error) => {
                    failure = Some(format!("member {member}: {error}"));
                    continue;
                }
            };
            self.catch_up(snapshots[1], clock).await;
            let seen = self.seen.lock();
            let all = seen.snapshots.last().map(|last| last.certificate.header.other_owners);
            // A deposit that is credited meanwhile changes the root.
            let (first, last) = (snapshots[0], seen.snapshots.len() as u64);
            if snapshots == [last; 2]
                || all.is_none_or(|all| pages.iter().all(|page| page.belongs_to(&all)))
            {
                return pages;
            }
            failure =
                Some(format!("they are of snapshot {first} on, and the last fetched is {last}"));
        }
        self.seen.lock().unread.extend(failure.map(|why| (Unread::Pages, why)));
        Vec::new()
    }

    /// With the snapshots at which the reads began and ended.
    async fn read_pages(
        &self,
        client: &Client,
    ) -> Result<([u64; 2], Vec<Page>), headwater_client::Error> {
        let signed = &self.board.signed;
        let latest = client.latest_snapshot().await?.header;
        let (mut snapshot, mut pages, mut listed) = (latest.number, Vec::new(), BTreeSet::new());
        for ((custody, address), key) in signed.plan.keys.iter().zip(&signed.addresses).zip(0..) {
            let is_complete = pages.len() as u64 >= latest.other_owners.page_count();
            if *custody == Custody::Own && !is_complete && !listed.contains(&address.owner) {
                let reply = client
                    .in_asset(signed.plan.asset_of_key(key))
                    .fanout_page(&address.owner)
                    .await?;
                snapshot = reply.snapshot;
                listed.extend(reply.page.iter().flat_map(|page| &page.owners).map(|o| o.owner));
                pages.extend(reply.page);
            }
        }
        Ok(([latest.number, snapshot], pages))
    }
}
