//! Fetches certified rounds, or a checkpoint, from one peer after another until one delivers.
//!
//! Invariant: nothing fetched is used before it has been tied to a certificate, so a lying source
//! only costs time. The one exception is a checkpoint that this member's own group vouches for.
//! While one reply is replayed, the next is checked, and a third is on its way.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Certificate, CheckpointRef, Hash};
use headwater_store::checkpoint_digest;

use crate::config::{Identity, LinkId};
use crate::executor::Executor;
use crate::jobs::Task;
use crate::jobs::checkpoint::Downloaded;
use crate::jobs::fetch::VerifiedRound;
use crate::links::Links;
use crate::message::{Fetch, Found, Message};
use crate::notice::{Notice, ReplyKind};
use crate::outbox::{LogPosition, Outbox};

const REPLY_TIMEOUT_US: u64 = 3_000_000;
/// Each time-out doubles the next, this many times at most. With a fixed one, a slow disk or link
/// would have every reply thrown away.
const MAX_DOUBLINGS: u32 = 5;
const RETRY_US: u64 = 20_000;

/// A certified round, and a checkpoint from which it can be reached.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Target {
    pub number: u64,
    pub checkpoint: CheckpointRef,
}

impl Target {
    pub(crate) fn of(certificate: &Arc<Certificate>) -> Self {
        Self { number: certificate.number(), checkpoint: certificate.header.checkpoint }
    }
}

#[derive(Clone, Copy)]
struct Asked {
    fetch: Fetch,
    link: LinkId,
    deadline_us: u64,
}

struct Download {
    checkpoint: CheckpointRef,
    /// Empty until it has been fetched.
    index: Vec<Hash>,
    pieces_stored: usize,
}

/// One reply's rounds, and the turn of the source that sent them.
pub(crate) struct Verified {
    pub rounds: Vec<VerifiedRound>,
    pub turn: u64,
}

pub(crate) struct CatchUp {
    identity: Arc<Identity>,
    source: usize,
    /// Counts changes of source, so that a source is not blamed for the replies of the one before.
    turn: u64,
    /// Sources in a row that had nothing, stayed silent or lied.
    failures: usize,
    doublings: u32,
    retry_at_us: u64,
    asked: Option<Asked>,
    /// It waits until the reply before it has been checked.
    reply: Option<Found>,
    appended_at_last_reply: LogPosition,
    /// The turn whose rounds are being checked.
    verifying: Option<u64>,
    /// They wait for one poll, so that work on the next reply starts first.
    verified: Option<Verified>,
    has_verified_waited: bool,
    download: Option<Download>,
    /// What a source has offered in place of the certified checkpoint. It is the last resort.
    earlier: Option<CheckpointRef>,
    is_storing: bool,
    /// How far this member's group has got. The best certificate may name a checkpoint beyond that.
    nearer_target: Option<Target>,
}

impl CatchUp {
    pub fn new(identity: Arc<Identity>) -> Self {
        Self {
            identity,
            source: 0,
            turn: 0,
            failures: 0,
            doublings: 0,
            retry_at_us: 0,
            asked: None,
            reply: None,
            appended_at_last_reply: LogPosition::default(),
            verifying: None,
            verified: None,
            has_verified_waited: false,
            download: None,
            earlier: None,
            is_storing: false,
            nearer_target: None,
        }
    }

    pub fn set_nearer_target(&mut self, target: Option<Target>) {
        self.nearer_target = target;
    }

    /// Until the state has reached it.
    pub fn nearer_target(&self, executed: u64) -> Option<Target> {
        self.nearer_target.filter(|target| target.number > executed)
    }

    /// The checkpoint from which this member's group would have it start, or 0.
    pub fn groups_checkpoint(&self) -> u64 {
        self.nearer_target.map_or(0, |target| target.checkpoint.number)
    }

    /// The link on which a reply is expected.
    pub fn awaited_link(&self) -> Option<LinkId> {
        self.asked.map(|asked| asked.link)
    }

    /// While it is, nothing else may write a checkpoint.
    pub fn is_downloading(&self) -> bool {
        self.download.is_some() || self.is_storing
    }

    /// Takes the next step toward `target`, from a log that is `certified` so far.
    pub fn fetch_missing(
        &mut self,
        target: Target,
        certified: u64,
        executor: &Executor,
        links: &Links,
        out: &mut Outbox,
    ) {
        let executed = executor.executed();
        if !executor.is_loaded() || target.number <= executed || out.has_log_failed() {
            (self.asked, self.reply, self.download, self.earlier) = (None, None, None, None);
            if target.number <= executed {
                self.doublings = 0;
            }
            return;
        }
        let is_file_busy = self.is_storing || executor.is_writing_checkpoint();
        let is_busy = self.verifying.is_some() || (self.download.is_some() && is_file_busy);
        // Waiting for the log keeps fetched rounds from piling up in memory.
        if is_busy || !out.is_durable(self.appended_at_last_reply) {
            return;
        }
        if let Some(found) = self.reply.take() {
            self.appended_at_last_reply = out.appended();
            return self.use_reply(found, target.number, links, out);
        }
        if let Some(Asked { link, deadline_us, .. }) = self.asked {
            if links.peer_on(link).is_some() {
                if !out.reached_or_wake(deadline_us) {
                    return;
                }
                self.doublings = MAX_DOUBLINGS.min(self.doublings + 1);
            }
            self.try_next_source(out);
        }
        let is_drained = self.verified.is_none() && out.is_all_durable();
        if is_drained && out.reached_or_wake(self.retry_at_us) && self.find_source(links) {
            let fetch = self.first_missing(target.checkpoint, executed, certified);
            self.ask(fetch, links, out);
        }
    }

    /// Starts or gives up a download of the certified `checkpoint`, as need be.
    fn first_missing(&mut self, checkpoint: CheckpointRef, executed: u64, certified: u64) -> Fetch {
        // The log is preferred to a checkpoint, as it keeps this member's history unbroken.
        let has_tried_all = self.failures >= self.identity.members() - 1;
        let is_blank = executed == 0 && self.failures == 0;
        if has_tried_all || (is_blank && self.download.is_none()) {
            let earlier = self.earlier.take();
            let next = match &self.download {
                None => Some(checkpoint),
                Some(failed) => earlier.filter(|it| it.number < failed.checkpoint.number),
            };
            let start = |checkpoint| Download { checkpoint, index: Vec::new(), pieces_stored: 0 };
            (self.download, self.failures) = (next.filter(|it| it.number > executed).map(start), 0);
        }
        match &self.download {
            // Peers may have cut all up to the checkpoint. Later headers vouch for those rounds too.
            None if checkpoint.number <= executed => {
                Fetch::Rounds { from: certified.max(checkpoint.number) + 1 }
            }
            None => Fetch::Rounds { from: certified + 1 },
            Some(it) if it.index.is_empty() => Fetch::Index { checkpoint: it.checkpoint.number },
            Some(it) => {
                Fetch::Pieces { checkpoint: it.checkpoint.number, from: it.pieces_stored as u32 }
            }
        }
    }

    fn ask(&mut self, fetch: Fetch, links: &Links, out: &mut Outbox) {
        let Some(link) = links.link_to(self.source) else { return };
        let deadline_us = out.now_us() + (REPLY_TIMEOUT_US << self.doublings);
        self.asked = Some(Asked { fetch, link, deadline_us });
        out.wake_by(deadline_us);
        links.send(self.source, Message::Fetch(fetch), out);
    }

    fn find_source(&mut self, links: &Links) -> bool {
        let members = self.identity.members();
        let mut candidates = (self.source..self.source + members).map(|member| member % members);
        candidates
            .find(|&peer| links.can_fetch_from(peer))
            .inspect(|&peer| self.source = peer)
            .is_some()
    }

    fn try_next_source(&mut self, out: &mut Outbox) {
        (self.asked, self.reply) = (None, None);
        self.failures += 1;
        self.turn += 1;
        self.source = (self.source + 1) % self.identity.members();
        self.retry_at_us = out.now_us() + RETRY_US;
        out.poll_again();
    }

    fn distrust_source(&mut self, what: ReplyKind, out: &mut Outbox) {
        out.notify(Notice::FalseReply { peer: self.source, what });
        self.try_next_source(out);
    }

    pub fn on_fetched(&mut self, peer: usize, asked: Fetch, found: Found) {
        if peer == self.source && self.asked.take_if(|it| it.fetch == asked).is_some() {
            self.reply = Some(found);
        }
    }

    /// Has the reply checked, and meanwhile asks for what follows it, up to round `target`.
    fn use_reply(&mut self, found: Found, target: u64, links: &Links, out: &mut Outbox) {
        match (found, &mut self.download) {
            (Found::Rounds(rounds), None) => {
                let last = rounds.last().map(|round| round.header.number);
                self.verifying = Some(self.turn);
                out.run(Task::VerifyRounds { manifest: self.identity.manifest.clone(), rounds });
                if let Some(last) = last.filter(|&last| last < target) {
                    self.ask(Fetch::Rounds { from: last + 1 }, links, out);
                }
            }
            (Found::Index(index), Some(download)) if download.index.is_empty() => {
                if checkpoint_digest(&index) != download.checkpoint.digest {
                    return self.distrust_source(ReplyKind::CheckpointIndex, out);
                }
                let number = download.checkpoint.number;
                (download.index, self.is_storing) = (index.clone(), true);
                out.notify(Notice::FetchingCheckpoint { number });
                out.run(Task::ResumeDownload { number, index });
            }
            (Found::EarlierCheckpoint(certificate), Some(_)) => {
                if certificate.verify(&self.identity.manifest).is_err() {
                    return self.distrust_source(ReplyKind::CheckpointIndex, out);
                }
                self.earlier = Some(certificate.header.checkpoint);
                self.try_next_source(out);
            }
            (Found::Pieces(pieces), Some(download))
                if !pieces.is_empty() && !download.index.is_empty() =>
            {
                let (number, stored) = (download.checkpoint.number, download.pieces_stored);
                let wanted = download.index[stored..].to_vec();
                let from = (pieces.len() < wanted.len()).then(|| (stored + pieces.len()) as u32);
                self.is_storing = true;
                out.run(Task::StoreDownload { number, stored, wanted, pieces });
                if let Some(from) = from {
                    self.ask(Fetch::Pieces { checkpoint: number, from }, links, out);
                }
            }
            _ => self.try_next_source(out),
        }
    }

    /// `downloaded` is None if the disk failed.
    pub fn on_downloaded(&mut self, downloaded: Option<&Downloaded>, out: &mut Outbox) {
        self.is_storing = false;
        match downloaded {
            Some(&Downloaded::Partly { number, pieces_stored }) => {
                self.failures = 0;
                let download = self.download.iter_mut().filter(|it| it.checkpoint.number == number);
                download.for_each(|download| download.pieces_stored = pieces_stored);
            }
            Some(Downloaded::FalsePiece) => self.distrust_source(ReplyKind::CheckpointPiece, out),
            Some(Downloaded::Wholly) | None => self.download = None,
        }
    }

    /// Returns the rounds of the reply before, if those are still to be replayed.
    pub fn on_verified(
        &mut self,
        rounds: Option<Vec<VerifiedRound>>,
        out: &mut Outbox,
    ) -> Option<Verified> {
        let turn = self.verifying.take().expect("rounds were being checked");
        if rounds.is_none() && turn == self.turn {
            self.distrust_source(ReplyKind::Rounds, out);
        }
        self.has_verified_waited = false;
        std::mem::replace(&mut self.verified, rounds.map(|rounds| Verified { rounds, turn }))
    }

    /// The rounds to replay in this poll.
    pub fn take_verified(&mut self, out: &mut Outbox) -> Option<Verified> {
        if self.verified.is_some() && !std::mem::replace(&mut self.has_verified_waited, true) {
            out.poll_again();
            return None;
        }
        self.verified.take()
    }

    pub fn on_replayed(&mut self, turn: u64, has_progressed: bool, out: &mut Outbox) {
        if has_progressed {
            self.failures = 0;
        } else if turn == self.turn {
            self.try_next_source(out);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::Now;
    use crate::config::tests::two_members;

    #[test]
    fn an_earlier_checkpoint_is_fetched_only_after_the_certified_one_has_failed() {
        let mut catch_up = CatchUp::new(Arc::new(Identity::new(&two_members().0)));
        let checkpoint = |number| CheckpointRef { number, digest: checkpoint_digest(&[]) };
        let mut after_a_failure = || {
            (catch_up.failures, catch_up.earlier) = (1, Some(checkpoint(4)));
            catch_up.first_missing(checkpoint(7), 2, 2)
        };
        assert_eq!(after_a_failure(), Fetch::Index { checkpoint: 7 });
        assert_eq!(after_a_failure(), Fetch::Index { checkpoint: 4 });
        assert_eq!(after_a_failure(), Fetch::Rounds { from: 3 });
    }

    #[test]
    fn false_rounds_count_against_their_own_source_and_not_the_next() {
        for was_passed_over in [false, true] {
            let mut catch_up = CatchUp::new(Arc::new(Identity::new(&two_members().0)));
            let out = &mut Outbox::new(Now::default());
            catch_up.verifying = Some(0);
            if was_passed_over {
                catch_up.try_next_source(out);
            }
            catch_up.on_verified(None, out);
            assert_eq!(catch_up.turn, 1);
        }
    }
}
