//! Fetches certified rounds, or a checkpoint, from one peer after another until one delivers.
//!
//! Nothing fetched is used before it has been tied to a certificate, so a lying source costs time.

use std::sync::Arc;

use headwater_format::{CheckpointRef, Hash};
use headwater_store::{Record, checkpoint_digest};

use crate::job::Task;
use crate::{Fetch, FetchedRound, Found, LinkId, Member, Message};

const REPLY_TIMEOUT_US: u64 = 3_000_000;
/// Each time-out doubles the next, this many times at most. With a fixed one, a slow disk or link
/// would have every reply thrown away.
const MAX_DOUBLINGS: u32 = 5;
const RETRY_US: u64 = 20_000;

#[derive(Default)]
pub(crate) struct CatchUp {
    source: usize,
    asked: Option<Asked>,
    doublings: u32,
    is_verifying: bool,
    /// Sources in a row that had nothing, stayed silent or lied.
    failures: usize,
    retry_at_us: u64,
    pub download: Option<Download>,
}

#[derive(Clone, Copy)]
struct Asked {
    fetch: Fetch,
    link: LinkId,
    deadline_us: u64,
}

impl CatchUp {
    pub fn awaits_reply_on(&self, link: LinkId) -> bool {
        self.asked.is_some_and(|asked| asked.link == link)
    }
}

pub(crate) struct Download {
    pub checkpoint: CheckpointRef,
    /// Empty until it has been fetched.
    index: Vec<Hash>,
    pub pieces_stored: usize,
}

impl Member {
    pub(crate) fn fetch_missing(&mut self) {
        let Some(target) = self.ledger.final_certificate.as_ref().or(self.votes.best.as_ref())
        else {
            return;
        };
        let (target, checkpoint) = (target.number(), target.header.checkpoint);
        let executed = self.executed();
        if self.state.is_none() || target <= executed || self.log_failed {
            (self.catch_up.asked, self.catch_up.download) = (None, None);
            if target <= executed {
                self.catch_up.doublings = 0;
            }
            return;
        }
        if let Some(Asked { link, deadline_us, .. }) = self.catch_up.asked {
            if self.peer_on(link).is_some() {
                if !self.is_due(deadline_us) {
                    return;
                }
                self.catch_up.doublings = MAX_DOUBLINGS.min(self.catch_up.doublings + 1);
            }
            self.try_next_source();
        }
        // Waiting for the log keeps fetched rounds from piling up in memory.
        let is_busy = self.catch_up.is_verifying || self.checkpoints.is_job_running;
        if is_busy || self.durable < self.appended || !self.is_due(self.catch_up.retry_at_us) {
            return;
        }
        let Some(link) = self.find_source() else { return };
        // The log is preferred to a checkpoint, as it keeps this member's history unbroken.
        let has_tried_all = self.catch_up.failures >= self.peers.len() - 1;
        let is_blank = executed == 0 && self.catch_up.failures == 0;
        if has_tried_all || (is_blank && self.catch_up.download.is_none()) {
            let download = Download { checkpoint, index: Vec::new(), pieces_stored: 0 };
            let should_download = self.catch_up.download.is_none() && checkpoint.number > executed;
            self.catch_up.download = should_download.then_some(download);
            self.catch_up.failures = 0;
        }
        let fetch = match &self.catch_up.download {
            // Peers may have cut all up to the checkpoint. Later headers vouch for those rounds too.
            None if checkpoint.number <= executed => {
                Fetch::Rounds { from: self.votes.certified.max(checkpoint.number) + 1 }
            }
            None => Fetch::Rounds { from: self.votes.certified + 1 },
            Some(it) if it.index.is_empty() => Fetch::Index { checkpoint: it.checkpoint.number },
            Some(it) => {
                Fetch::Pieces { checkpoint: it.checkpoint.number, from: it.pieces_stored as u32 }
            }
        };
        let deadline_us = self.now.mono_us + (REPLY_TIMEOUT_US << self.catch_up.doublings);
        self.catch_up.asked = Some(Asked { fetch, link, deadline_us });
        self.is_due(deadline_us);
        self.send(self.catch_up.source, Message::Fetch(fetch));
    }

    fn find_source(&mut self) -> Option<LinkId> {
        let (start, members) = (self.catch_up.source, self.peers.len());
        let mut candidates = (start..start + members).map(|member| member % members);
        let (peer, link) =
            candidates.find_map(|peer| Some((peer, self.peers[peer].link.as_ref()?.id)))?;
        self.catch_up.source = peer;
        Some(link)
    }

    pub(crate) fn try_next_source(&mut self) {
        let catch_up = &mut self.catch_up;
        catch_up.asked = None;
        catch_up.failures += 1;
        catch_up.source = (catch_up.source + 1) % self.peers.len();
        catch_up.retry_at_us = self.now.mono_us + RETRY_US;
    }

    pub(crate) fn distrust_source(&mut self, what: &str) {
        self.warn(format!("member {} sent {what} that no certificate backs", self.catch_up.source));
        self.try_next_source();
    }

    pub(crate) fn on_fetched(&mut self, peer: usize, asked: Fetch, found: Found) {
        if peer != self.catch_up.source
            || self.catch_up.asked.take_if(|it| it.fetch == asked).is_none()
        {
            return;
        }
        match (found, &mut self.catch_up.download) {
            (Found::Rounds(rounds), None) => {
                self.catch_up.is_verifying = true;
                self.run(Task::VerifyRounds { manifest: self.manifest.clone(), rounds });
            }
            (Found::Index(index), Some(download)) if download.index.is_empty() => {
                if checkpoint_digest(&index) != download.checkpoint.digest {
                    return self.distrust_source("a checkpoint index");
                }
                download.index = index.clone();
                let number = download.checkpoint.number;
                self.note(format!("fetching checkpoint {number} from peers"));
                self.run_checkpoint_task(Task::ResumeDownload { number, index });
            }
            (Found::Pieces(pieces), Some(download))
                if !pieces.is_empty() && !download.index.is_empty() =>
            {
                let (number, stored) = (download.checkpoint.number, download.pieces_stored);
                let wanted = download.index[stored..].to_vec();
                self.run_checkpoint_task(Task::StoreDownload { number, stored, wanted, pieces });
            }
            _ => self.try_next_source(),
        }
    }

    pub(crate) fn on_download_progress(&mut self, number: u64, pieces_stored: usize) {
        self.catch_up.failures = 0;
        if let Some(download) = &mut self.catch_up.download
            && download.checkpoint.number == number
        {
            download.pieces_stored = pieces_stored;
        }
    }

    pub(crate) fn on_verified_rounds(&mut self, rounds: Option<Vec<FetchedRound>>) {
        self.catch_up.is_verifying = false;
        let Some(rounds) = rounds else { return self.distrust_source("rounds") };
        let certified_before = self.votes.certified;
        let last = self.ledger.final_certificate.as_ref().map_or(u64::MAX, |it| it.number());
        for fetched in rounds.into_iter().filter(|it| it.header.number <= last) {
            if fetched.header.number > self.votes.certified && !self.apply_fetched(fetched) {
                break;
            }
        }
        if self.votes.certified > certified_before {
            self.catch_up.failures = 0;
        } else {
            self.try_next_source();
        }
    }

    fn apply_fetched(&mut self, fetched: FetchedRound) -> bool {
        let FetchedRound { header, inputs, certificate } = fetched;
        let Some(state) = &mut self.state else { return false };
        let number = header.number;
        let (own, newest) = (self.votes.own_header(number), state.header());
        let is_next = number == newest.number + 1;
        if own.is_some_and(|own| *own != header) || (is_next && header.previous != newest.hash()) {
            if !self.votes.executed.is_empty() {
                self.warn(format!("certificate {number} outranks this member's own version of it"));
                self.reload(self.votes.certified);
            }
            return false;
        }
        if own.is_none() {
            if !is_next {
                return false;
            }
            let round = Arc::new(state.replay(inputs));
            let (unpaid, approved) = (state.unpaid(), state.approved());
            if round.header != header {
                self.halt(format!("certified round {number} gives another result here"));
                self.reload(self.votes.certified);
                return false;
            }
            let logged_at = self.append(Record::Round(round.clone()));
            self.votes.add_executed(round, unpaid, approved, logged_at, self.now.mono_us);
        }
        certificate.into_iter().for_each(|certificate| self.adopt(certificate));
        true
    }
}
