//! Fetches certified rounds, or a checkpoint, from one peer after another until one delivers.
//!
//! Nothing fetched is used before it has been tied to a certificate, so a lying source costs time.
//! While one reply is replayed, the next is checked, and the one after that is on its way.

use headwater_format::{CheckpointRef, Hash};
use headwater_store::checkpoint_digest;

use crate::job::Task;
use crate::{Fetch, Found, LinkId, Member, Message};

const REPLY_TIMEOUT_US: u64 = 3_000_000;
/// Each time-out doubles the next, this many times at most. With a fixed one, a slow disk or link
/// would have every reply thrown away.
const MAX_DOUBLINGS: u32 = 5;
const RETRY_US: u64 = 20_000;

#[derive(Default)]
pub(crate) struct CatchUp {
    source: usize,
    asked: Option<Asked>,
    /// It waits until the reply before it has been checked.
    reply: Option<Found>,
    appended_at_last_reply: u64,
    doublings: u32,
    /// Counts changes of source, so that a source is not blamed for the replies of the one before.
    pub turn: u64,
    /// The turn whose rounds are being checked.
    pub verifying: Option<u64>,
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
    pub fn on_progress(&mut self) {
        self.failures = 0;
    }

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
            let catch_up = &mut self.catch_up;
            (catch_up.asked, catch_up.reply, catch_up.download) = (None, None, None);
            if target <= executed {
                catch_up.doublings = 0;
            }
            return;
        }
        let is_storing = self.catch_up.download.is_some() && self.checkpoints.is_job_running;
        let is_busy = self.catch_up.verifying.is_some() || is_storing;
        // Waiting for the log keeps fetched rounds from piling up in memory.
        if is_busy || self.durable < self.catch_up.appended_at_last_reply {
            return;
        }
        if let Some(found) = self.catch_up.reply.take() {
            self.catch_up.appended_at_last_reply = self.appended;
            return self.use_reply(found, target);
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
        let is_drained = self.replaying.is_idle() && self.durable >= self.appended;
        if is_drained && self.is_due(self.catch_up.retry_at_us) && self.find_source() {
            let fetch = self.first_missing(checkpoint);
            self.ask_source(fetch);
        }
    }

    /// Starts or gives up a download of the certified `checkpoint`, as need be.
    fn first_missing(&mut self, checkpoint: CheckpointRef) -> Fetch {
        let executed = self.executed();
        // The log is preferred to a checkpoint, as it keeps this member's history unbroken.
        let has_tried_all = self.catch_up.failures >= self.peers.len() - 1;
        let is_blank = executed == 0 && self.catch_up.failures == 0;
        if has_tried_all || (is_blank && self.catch_up.download.is_none()) {
            let download = Download { checkpoint, index: Vec::new(), pieces_stored: 0 };
            let should_download = self.catch_up.download.is_none() && checkpoint.number > executed;
            self.catch_up.download = should_download.then_some(download);
            self.catch_up.failures = 0;
        }
        match &self.catch_up.download {
            // Peers may have cut all up to the checkpoint. Later headers vouch for those rounds too.
            None if checkpoint.number <= executed => {
                Fetch::Rounds { from: self.votes.certified.max(checkpoint.number) + 1 }
            }
            None => Fetch::Rounds { from: self.votes.certified + 1 },
            Some(it) if it.index.is_empty() => Fetch::Index { checkpoint: it.checkpoint.number },
            Some(it) => {
                Fetch::Pieces { checkpoint: it.checkpoint.number, from: it.pieces_stored as u32 }
            }
        }
    }

    fn ask_source(&mut self, fetch: Fetch) {
        let Some(link) = self.peers[self.catch_up.source].link.as_ref().map(|it| it.id) else {
            return;
        };
        let deadline_us = self.now.mono_us + (REPLY_TIMEOUT_US << self.catch_up.doublings);
        self.catch_up.asked = Some(Asked { fetch, link, deadline_us });
        self.is_due(deadline_us);
        self.send(self.catch_up.source, Message::Fetch(fetch));
    }

    fn find_source(&mut self) -> bool {
        let (start, members) = (self.catch_up.source, self.peers.len());
        let mut candidates = (start..start + members).map(|member| member % members);
        let linked = candidates.find(|&peer| self.peers[peer].link.is_some());
        linked.inspect(|&peer| self.catch_up.source = peer).is_some()
    }

    pub(crate) fn try_next_source(&mut self) {
        let catch_up = &mut self.catch_up;
        (catch_up.asked, catch_up.reply) = (None, None);
        catch_up.failures += 1;
        catch_up.turn += 1;
        catch_up.source = (catch_up.source + 1) % self.peers.len();
        catch_up.retry_at_us = self.now.mono_us + RETRY_US;
        self.poll_again();
    }

    pub(crate) fn distrust_source(&mut self, what: &str) {
        self.warn(format!("member {} sent {what} that no certificate backs", self.catch_up.source));
        self.try_next_source();
    }

    pub(crate) fn on_fetched(&mut self, peer: usize, asked: Fetch, found: Found) {
        let catch_up = &mut self.catch_up;
        if peer == catch_up.source && catch_up.asked.take_if(|it| it.fetch == asked).is_some() {
            catch_up.reply = Some(found);
        }
    }

    /// Has the reply checked, and meanwhile asks for what follows it, up to round `target`.
    fn use_reply(&mut self, found: Found, target: u64) {
        match (found, &mut self.catch_up.download) {
            (Found::Rounds(rounds), None) => {
                let last = rounds.last().map(|round| round.header.number);
                self.catch_up.verifying = Some(self.catch_up.turn);
                self.run(Task::VerifyRounds { manifest: self.manifest.clone(), rounds });
                if let Some(last) = last.filter(|&last| last < target) {
                    self.ask_source(Fetch::Rounds { from: last + 1 });
                }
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
                let from = (pieces.len() < wanted.len()).then(|| (stored + pieces.len()) as u32);
                self.run_checkpoint_task(Task::StoreDownload { number, stored, wanted, pieces });
                if let Some(from) = from {
                    self.ask_source(Fetch::Pieces { checkpoint: number, from });
                }
            }
            _ => self.try_next_source(),
        }
    }

    pub(crate) fn on_download_progress(&mut self, number: u64, pieces_stored: usize) {
        self.catch_up.on_progress();
        if let Some(download) = &mut self.catch_up.download
            && download.checkpoint.number == number
        {
            download.pieces_stored = pieces_stored;
        }
    }
}
