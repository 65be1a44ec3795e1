//! Watches one head for the audit: fetches every snapshot, and tries reads at each member.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use headwater_client::Client;
use headwater_client::api::{
    Condition, Follow, MAX_LIMIT, SavedRound, ServerFrame, SnapshotsQuery,
};
use headwater_format::{Certificate, Page};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::board::Board;
use super::clock::Clock;
use crate::history::{Probe, Read, Sighting, Snapshot};
use crate::plan::Custody;

/// Small fetches disturb a member less than large ones.
const FETCH_INTERVAL: Duration = Duration::from_millis(50);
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
    pub seen: Mutex<Seen>,
}

#[derive(Default)]
pub struct Seen {
    pub snapshots: Vec<Snapshot>,
    pub probes: Vec<Probe>,
    pub sightings: Vec<Sighting>,
    pub last_error: Option<String>,
}

impl Observer {
    pub fn new(
        board: Arc<Board>,
        clients: Vec<Client>,
        vanishes_us: Vec<u64>,
        heads: usize,
    ) -> Self {
        let signed = clients.iter().map(|_| 0.into()).collect();
        let slowdown = heads.div_ceil(HEADS_AT_FULL_RATE).clamp(1, 10) as u32;
        Self { board, clients, vanishes_us, signed, slowdown, seen: Mutex::default() }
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

    /// Runs until dropped. Snapshots are fetched now because members may vanish.
    pub async fn watch(&self, clock: Clock) {
        let fetching = async {
            loop {
                let told = self.board.told.load(Relaxed);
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
        let Some(member) = self.anyone(clock) else { return false };
        let after = Some(self.fetched());
        let query = SnapshotsQuery { after, limit: Some(MAX_LIMIT), wait_ms: None };
        let reply = timeout(CALL_PATIENCE, self.clients[member].history(query)).await;
        let (mut seen, fetched_us) = (self.seen.lock(), clock.now_us());
        let rounds = match reply {
            Ok(Ok(history)) => history.rounds,
            Ok(Err(error)) => {
                seen.last_error = Some(format!("member {member}: {error}"));
                return false;
            }
            Err(_) => return false,
        };
        let got_some = !rounds.is_empty();
        for SavedRound { header, certificate, transfers } in rounds {
            let (signatures, unpaid) =
                certificate.map(|c| (c.signatures, c.unpaid)).unwrap_or_default();
            let certificate = Certificate { header, signatures, unpaid };
            seen.snapshots.push(Snapshot { certificate, ids: transfers, fetched_us });
        }
        got_some
    }

    /// Fetches up to `number`, and to all that clients were told of, if any member has them.
    pub async fn catch_up(&self, number: u64, clock: Clock) {
        let mut last_gain = Instant::now();
        while self.fetched() < number.max(self.board.told.load(Relaxed)) {
            if self.fetch(clock).await {
                last_gain = Instant::now();
            } else if last_gain.elapsed() > CATCH_UP_PATIENCE || self.anyone(clock).is_none() {
                return;
            } else {
                tokio::time::sleep(FETCH_INTERVAL).await;
            }
        }
        self.seen.lock().last_error = None;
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
        let balance = client.balance(&signed.addresses[key as usize]).await?;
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
            if let Ok(kit) = self.clients[member].exit_kit().await {
                self.sight(member, &kit.certificate);
            }
        }
    }

    /// Every page of other owners that a member will give. Also fetches the snapshots up to theirs.
    pub async fn pages(&self, clock: Clock) -> Vec<Page> {
        const ATTEMPTS: usize = 3;
        let mut pages = Vec::new();
        for _ in 0..ATTEMPTS {
            let Some(member) = self.anyone(clock) else { break };
            let Ok((snapshot, read)) = self.read_pages(&self.clients[member]).await else {
                continue;
            };
            pages = read;
            self.catch_up(snapshot, clock).await;
            let seen = self.seen.lock();
            let all = seen.snapshots.last().map(|last| last.certificate.header.other_owners);
            // A deposit that is credited meanwhile changes the root.
            if all.is_none_or(|all| pages.iter().all(|page| page.belongs_to(&all))) {
                break;
            }
        }
        pages
    }

    async fn read_pages(
        &self,
        client: &Client,
    ) -> Result<(u64, Vec<Page>), headwater_client::Error> {
        let signed = &self.board.signed;
        let latest = client.latest_snapshot().await?.header;
        let (mut snapshot, mut pages, mut listed) = (latest.number, Vec::new(), BTreeSet::new());
        for (custody, address) in signed.plan.keys.iter().zip(&signed.addresses) {
            let is_complete = pages.len() as u64 >= latest.other_owners.page_count();
            if *custody == Custody::Own && !is_complete && !listed.contains(&address.owner) {
                let reply = client.fanout_page(&address.owner).await?;
                snapshot = reply.snapshot;
                listed.extend(reply.page.iter().flat_map(|page| &page.owners).map(|o| o.owner));
                pages.extend(reply.page);
            }
        }
        Ok((snapshot, pages))
    }
}
