//! Fetches certified rounds, or a checkpoint, from one source after another until one delivers.
//!
//! Invariant: nothing fetched is used before it has been tied to a certificate, so a lying source
//! only costs time. The one exception is a checkpoint that this member's own group vouches for.
//! A source keeps its turn only while its replies are full and prompt, so that time is bounded.
//! While one reply is replayed, the next is checked, and a third is on its way. A voter that lacks
//! much first has a [`Spread`] ask all peers at once.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Certificate, CheckpointRef, Hash, Header, encoded_len};
use headwater_mutants::mutant;
use headwater_step::LogPosition;
use headwater_store::checkpoint_digest;

use super::sources::{Asked, Candidates, Chooser, Source};
use super::spread::Spread;
use crate::config::{Identity, LinkId};
use crate::executor::Executor;
use crate::jobs::Task;
use crate::jobs::checkpoint::Downloaded;
use crate::jobs::fetch::{VerifiedRound, unpacked};
use crate::jobs::redo::{Rounds, Spent};
use crate::jobs::stretch::{Failure, Goods, Sound, Wares};
use crate::message::{Fetch, Found, MAX_LISTED_CERTIFICATES};
use crate::notice::{Notice, ReplyKind};
use crate::outbox::Outbox;
use crate::sizes::REPLY_BYTES;
use crate::timing::{FETCH_TIMEOUT_US, LOST_REPLY_US, NEXT_SOURCE_US, backed_off_us};
use crate::trouble::Trouble;

/// Each batch ends with a check of the state's roots, and the log has at most two to write.
const BATCH_STRETCHES: usize = 8;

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

/// How a source did with one reply, if that turns out to be true.
#[derive(Clone, Copy, Default)]
pub(crate) struct Delivery {
    turn: u64,
    /// It has as much as a reply may, or all that was wanted.
    is_full: bool,
    is_slow: bool,
}

impl Delivery {
    /// For what came in no source's turn.
    const OF_ALL: Self = Self { turn: u64::MAX, is_full: true, is_slow: false };

    fn is_quick(self) -> bool {
        self.is_full && !self.is_slow
    }

    fn keeps_turn(self) -> bool {
        self.is_quick() || mutant("keep-a-slow-source")
    }
}

struct Download {
    checkpoint: CheckpointRef,
    /// Empty until it has been fetched.
    index: Vec<Hash>,
    pieces_stored: usize,
}

/// One reply's rounds.
pub(crate) struct Verified {
    pub rounds: Vec<VerifiedRound>,
    pub delivery: Delivery,
}

pub(crate) struct CatchUp {
    identity: Arc<Identity>,
    chooser: Chooser,
    /// Counts changes of source, so that a source is not blamed for the replies of the one before.
    turn: u64,
    /// Sources that had nothing, stayed silent or lied, since the last full reply.
    failures: usize,
    time_outs: usize,
    /// Since the last reply that was of any use.
    pub trouble: Trouble,
    retry_at_us: u64,
    asked: Option<Asked>,
    /// Requests that have had no reply, also those whose time ran out. Each has the time
    /// until which its link counts as busy with a long message.
    unanswered: Vec<(Asked, u64)>,
    /// The round that was the target then.
    asked_up_to: u64,
    /// It waits until the reply before it has been checked.
    reply: Option<(Found, Delivery)>,
    appended_at_last_reply: LogPosition,
    /// Of the rounds that are being checked.
    verifying: Option<Delivery>,
    /// They wait for one poll, so that work on the next reply starts first.
    verified: Option<Verified>,
    has_verified_waited: bool,
    download: Option<Download>,
    /// What a source has offered in place of the certified checkpoint. It is the last resort.
    earlier: Option<CheckpointRef>,
    storing: Option<Delivery>,
    /// How far this member's group has got. The best certificate may name a checkpoint beyond that.
    nearer_target: Option<Target>,
    /// The rounds up to here are certified, though their certificate is of one that has yet to come.
    run_before_certificate: u64,
    spread: Spread,
    may_run_batches: bool,
    /// By the last stretch of rounds.
    spent: Spent,
    /// The checkpoint that has just been fetched. The rounds after it are fetched while it loads.
    fetched: Option<u64>,
}

impl CatchUp {
    pub fn new(identity: Arc<Identity>) -> Self {
        Self {
            chooser: Chooser::new(&identity),
            identity,
            turn: 0,
            failures: 0,
            time_outs: 0,
            trouble: Trouble::default(),
            retry_at_us: 0,
            asked: None,
            unanswered: Vec::new(),
            asked_up_to: 0,
            reply: None,
            appended_at_last_reply: LogPosition::default(),
            verifying: None,
            verified: None,
            has_verified_waited: false,
            download: None,
            earlier: None,
            storing: None,
            nearer_target: None,
            run_before_certificate: 0,
            spread: Spread::default(),
            may_run_batches: false,
            spent: Spent::default(),
            fetched: None,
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

    /// Whether a reply is expected on that link.
    pub fn awaits(&self, link: LinkId) -> bool {
        self.asked.is_some_and(|asked| asked.link == link) || self.spread.awaits(link)
    }

    pub fn is_fetching(&self) -> bool {
        self.asked.is_some() || self.spread.wares().is_some()
    }

    /// While it is, nothing else may write a checkpoint.
    pub fn is_downloading(&self) -> bool {
        self.download.is_some() || self.storing.is_some()
    }

    /// Takes the next step toward `target`, from a log that is `certified` so far. If it `is_mending`,
    /// the rounds after those are for the disk, and the state need not be loaded.
    pub fn fetch_missing(
        &mut self,
        target: Target,
        certified: u64,
        is_mending: bool,
        executor: &Executor,
        candidates: Candidates,
        out: &mut Outbox,
    ) {
        let executed = if is_mending { certified } else { executor.executed() };
        self.run_before_certificate = self.run_before_certificate.min(executed);
        let is_ready = is_mending || executor.is_loaded();
        let may_spread = candidates.links.is_some() && !is_mending && !out.has_log_failed();
        if let Some(checkpoint) = self.fetched.take().filter(|_| may_spread) {
            self.spread_rounds(checkpoint + 1, target, out);
        }
        let is_spread_wanted = match self.spread.wares() {
            Some(Wares::Pieces { .. }) => is_ready && self.download.is_some(),
            _ => !executor.cannot_load(),
        };
        if !may_spread || !is_spread_wanted || target.number <= executed {
            self.spread.stop();
        }
        self.spread.advance(candidates, out);
        if !is_ready || target.number <= executed || out.has_log_failed() {
            (self.asked, self.reply, self.download, self.earlier) = (None, None, None, None);
            if target.number <= executed {
                (self.failures, self.time_outs, self.trouble) = Default::default();
                self.chooser.forgive_all();
                self.spread.forget_sources();
            }
            return;
        }
        let is_file_busy = self.storing.is_some() || executor.is_writing_checkpoint();
        let is_busy = self.verifying.is_some() || (self.download.is_some() && is_file_busy);
        if self.spread.wares().is_some()
            || (executor.has_job() && self.may_run_batches && !is_mending)
        {
            if !is_busy {
                self.store_spread_pieces(out);
            }
            return;
        }
        // Waiting for the log keeps fetched rounds from piling up in memory.
        if is_busy || !out.is_durable(self.appended_at_last_reply) {
            return;
        }
        if let Some((found, delivery)) = self.reply.take() {
            self.appended_at_last_reply = out.appended();
            let next = self.use_reply(found, delivery, target.number, out);
            // Asking ahead would keep a quick source's turn going to the end.
            let is_to_spread = |next: &Fetch| {
                may_spread
                    && delivery.is_quick()
                    && (self.may_run_batches || matches!(next, Fetch::Pieces { .. }))
                    && self.spread.is_untried()
            };
            if let Some(next) = next.filter(|it| !is_to_spread(it)) {
                self.ask(next, target.number, candidates, out);
            }
            return;
        }
        if let Some(asked) = self.asked {
            if !asked.is_lost(candidates) {
                if !out.reached_or_wake(asked.at_us + self.time_out_us(candidates)) {
                    return;
                }
                self.time_outs += 1;
            }
            self.try_next_source(out);
        }
        let is_drained = self.verified.is_none() && out.is_all_durable();
        if is_drained
            && out.reached_or_wake(self.retry_at_us)
            && self.find_source(executed == 0 && !is_mending, candidates)
        {
            let sources = candidates.all().count();
            let certified = certified.max(self.run_before_certificate);
            let fetch = self.first_missing(target.checkpoint, executed, certified, sources);
            let is_spread = may_spread
                && self.failures == 0
                && match (fetch, &self.download) {
                    (Fetch::Rounds { from }, _) if from <= executed + 1 => {
                        self.spread_rounds(from, target, out)
                    }
                    (Fetch::Pieces { checkpoint, from }, Some(Download { index, .. })) => {
                        let wares = Wares::Pieces { checkpoint, index: index[..].into() };
                        self.spread.start(wares, from.into()..index.len() as u64, out)
                    }
                    _ => false,
                };
            if !is_spread {
                self.ask(fetch, target.number, candidates, out);
            }
        }
    }

    fn spread_rounds(&mut self, from: u64, target: Target, out: &mut Outbox) -> bool {
        self.spent = Spent::default();
        self.may_run_batches && self.spread.start(Wares::Rounds, from..target.number + 1, out)
    }

    fn store_spread_pieces(&mut self, out: &mut Outbox) {
        let Some(Download { checkpoint, index, pieces_stored }) = &self.download else { return };
        let mut pieces = Vec::new();
        for goods in self.spread.take(BATCH_STRETCHES, out) {
            let Goods::Pieces(more) = goods else { panic!("a download has only pieces") };
            pieces.extend(more);
        }
        if !pieces.is_empty() {
            let (number, stored, all) = (checkpoint.number, *pieces_stored, index.len());
            self.storing = Some(Delivery::OF_ALL);
            out.run(Task::StoreChecked { number, stored, all, pieces });
        }
    }

    pub fn allow_batches(&mut self, may_run: bool) {
        self.may_run_batches = may_run;
        if !may_run && matches!(self.spread.wares(), Some(Wares::Rounds)) {
            self.spread.stop();
        }
    }

    /// The rounds to run next on a state that has `executed` so many, and what was spent before them.
    /// Unless it `is_plain`, it has uncertified rounds, and gets only one stretch.
    pub fn take_batch(
        &mut self,
        executed: u64,
        is_plain: bool,
        out: &mut Outbox,
    ) -> (Vec<Rounds>, Spent) {
        let (mut batch, spent) = (Vec::new(), self.spent.clone());
        if !matches!(self.spread.wares(), Some(Wares::Rounds)) {
            return (batch, spent);
        }
        if self.spread.front() > Some(executed + 1) {
            self.spread.stop();
        } else if out.is_durable(self.appended_at_last_reply) {
            for goods in self.spread.take(if is_plain { BATCH_STRETCHES } else { 1 }, out) {
                let Goods::Rounds(rounds) = goods else { panic!("rounds were asked for") };
                (self.spent, self.trouble) = (rounds.spent.clone(), Trouble::default());
                self.appended_at_last_reply = out.appended();
                batch.push(rounds);
            }
        }
        (batch, spent)
    }

    pub fn on_batch_failed(&mut self, out: &mut Outbox) {
        self.spread.give_up(out);
    }

    pub fn on_stretch_checked(
        &mut self,
        stretch: (u64, u64),
        checked: Result<Sound, Failure>,
        identity: &Identity,
        out: &mut Outbox,
    ) {
        self.spread.on_checked(stretch, checked, identity, out);
    }

    /// It doubles once there have been as many time-outs as sources. With a fixed one, a slow disk
    /// or link would have every reply thrown away.
    fn time_out_us(&self, candidates: Candidates) -> u64 {
        backed_off_us(FETCH_TIMEOUT_US, self.time_outs / candidates.all().count().max(1))
    }

    /// Starts or gives up a download of the certified `checkpoint`, as need be.
    fn first_missing(
        &mut self,
        checkpoint: CheckpointRef,
        executed: u64,
        certified: u64,
        sources: usize,
    ) -> Fetch {
        // The log is preferred to a checkpoint, as it keeps this member's history unbroken.
        let has_tried_all = self.failures >= sources;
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

    fn ask(&mut self, fetch: Fetch, up_to: u64, candidates: Candidates, out: &mut Outbox) {
        let (source, now_us) = (self.chooser.current(), out.now_us());
        self.unanswered.retain(|(it, busy_until_us)| {
            !it.is_lost(candidates) && now_us < (it.at_us + LOST_REPLY_US).min(*busy_until_us)
        });
        // On a slow link, a second copy of the reply would only keep the next one waiting.
        let earlier = self.unanswered.iter().map(|it| it.0).find(|it| it.is_for(source, fetch));
        self.asked =
            earlier.map(|it| it.renewed(now_us)).or_else(|| candidates.ask(source, fetch, out));
        if earlier.is_none() {
            self.unanswered.extend(self.asked.map(|it| (it, 0)));
        }
        self.asked_up_to = up_to;
        out.wake_by(out.now_us() + self.time_out_us(candidates));
    }

    fn find_source(&mut self, is_blank: bool, candidates: Candidates) -> bool {
        // Before a peer's greeting, the best certificate may be an old one from the ledger. A blank
        // member would then replay the whole log, and not start from the checkpoint.
        // Any other does not wait, as a peer greets nobody while it cannot load.
        // Nor does one that joins, as it is greeted only after the turn.
        let is_blank = is_blank && candidates.identity.manifest.edition() == 0;
        let may_ask = |source| match (source, candidates.links) {
            (Source::Peer(peer), Some(links)) if is_blank => links.has_synced(peer),
            _ => true,
        };
        self.chooser.choose(candidates, may_ask).is_some() || {
            self.chooser.forgive_all();
            self.chooser.choose(candidates, may_ask).is_some()
        }
    }

    fn end_turn(&mut self, out: &mut Outbox) {
        (self.asked, self.reply) = (None, None);
        self.turn += 1;
        self.chooser.pass_over();
        out.poll_again();
    }

    fn try_next_source(&mut self, out: &mut Outbox) {
        self.failures += 1;
        self.trouble.strike(out.now_us());
        self.retry_at_us = out.now_us() + NEXT_SOURCE_US;
        self.end_turn(out);
    }

    fn distrust_source(&mut self, what: ReplyKind, out: &mut Outbox) {
        out.notify(Notice::FalseReply {
            peer: self.chooser.current().member(&self.identity),
            what,
        });
        self.try_next_source(out);
    }

    /// A trickle is of use, but must not keep this member from a checkpoint that others have.
    fn on_delivered(&mut self, delivery: Delivery, out: &mut Outbox) {
        self.trouble = Trouble::default();
        if delivery.is_full {
            self.failures = 0;
        }
        if delivery.is_quick() && delivery.turn == self.turn {
            self.spread.on_quick_source(self.chooser.current());
        }
        if !delivery.keeps_turn() && delivery.turn == self.turn {
            self.end_turn(out);
        }
    }

    pub fn on_receiving(&mut self, link: LinkId, now_us: u64) {
        let on_link = self.unanswered.iter_mut().filter(|(it, _)| it.link == link);
        on_link.for_each(|(_, busy_until_us)| *busy_until_us = now_us + FETCH_TIMEOUT_US);
    }

    pub fn on_fetched(&mut self, link: LinkId, fetch: Fetch, found: Found, out: &Outbox) {
        if let Fetch::SomeRounds { .. } | Fetch::SomePieces { .. } = fetch {
            return self.spread.on_fetched(link, fetch, found, out);
        }
        self.unanswered.retain(|(it, _)| !it.is_answered_by(link, fetch));
        let Some(asked) = self.asked.take_if(|it| it.is_answered_by(link, fetch)) else { return };
        let found = unpacked(found);
        let is_full = match (fetch, &found) {
            (Fetch::Rounds { from }, Found::Rounds(rounds) | Found::RoundsBefore(rounds, _)) => {
                let new = rounds.iter().filter(|round| round.header.number >= from);
                rounds.last().is_some_and(|last| last.header.number >= self.asked_up_to)
                    || new.map(encoded_len).sum::<usize>() >= REPLY_BYTES
            }
            (_, Found::Pieces(pieces)) => pieces.iter().map(Vec::len).sum::<usize>() >= REPLY_BYTES,
            _ => true,
        };
        self.reply =
            Some((found, Delivery { turn: self.turn, is_full, is_slow: asked.is_slow(out) }));
    }

    /// Has the reply checked. Returns what to ask its source meanwhile, up to round `target`.
    fn use_reply(
        &mut self,
        found: Found,
        delivery: Delivery,
        target: u64,
        out: &mut Outbox,
    ) -> Option<Fetch> {
        let mut next = None;
        let (found, onward) = match found {
            Found::RoundsBefore(rounds, onward) => (Found::Rounds(rounds), Some(onward)),
            found => (found, None),
        };
        // A new disk learns of the later manifests from the ledger or its group, perhaps only afterwards.
        let known = self.identity.known.get().edition();
        let is_unknown = |it: &Header| it.edition() > known && !mutant("blame-a-later-manifest");
        match (found, &mut self.download) {
            (Found::Rounds(rounds), None)
                if rounds.iter().any(|it| is_unknown(&it.header))
                    || onward.as_ref().is_some_and(|it| is_unknown(&it.certificate.header)) =>
            {
                self.try_next_source(out)
            }
            (Found::Rounds(rounds), None) => {
                let last = rounds.last().map(|round| round.header.number);
                next = last.filter(|&last| last < target).map(|it| Fetch::Rounds { from: it + 1 });
                self.verifying = Some(delivery);
                let manifest = self.identity.known.get();
                out.run(Task::VerifyRounds { manifest, rounds, onward });
            }
            (Found::Index(index), Some(download)) if download.index.is_empty() => {
                if checkpoint_digest(&index) != download.checkpoint.digest {
                    self.distrust_source(ReplyKind::CheckpointIndex, out);
                    return None;
                }
                let number = download.checkpoint.number;
                (download.index, self.storing) = (index.clone(), Some(delivery));
                out.notify(Notice::FetchingCheckpoint { number });
                out.run(Task::ResumeDownload { number, index });
            }
            (Found::EarlierCheckpoint(certificate), Some(_)) => {
                if certificate.verify_in_its_edition(&self.identity.known.get()).is_err() {
                    self.distrust_source(ReplyKind::CheckpointIndex, out);
                    return None;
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
                next = from.map(|from| Fetch::Pieces { checkpoint: number, from });
                self.storing = Some(delivery);
                out.run(Task::StoreDownload { number, stored, wanted, pieces });
            }
            _ => self.try_next_source(out),
        }
        next.filter(|_| delivery.keeps_turn())
    }

    /// `downloaded` is None if the disk failed.
    pub fn on_downloaded(&mut self, downloaded: Option<&Downloaded>, out: &mut Outbox) {
        let delivery = self.storing.take().expect("pieces were being stored");
        match downloaded {
            Some(&Downloaded::Partly { number, pieces_stored }) => {
                self.on_delivered(delivery, out);
                let download = self.download.iter_mut().filter(|it| it.checkpoint.number == number);
                download.for_each(|download| download.pieces_stored = pieces_stored);
            }
            Some(Downloaded::FalsePiece) => self.distrust_source(ReplyKind::CheckpointPiece, out),
            Some(Downloaded::Wholly) => {
                self.fetched = self.download.take().map(|it| it.checkpoint.number);
            }
            None => self.download = None,
        }
    }

    /// Returns the rounds of the reply before, if those are still to be replayed.
    pub fn on_verified(
        &mut self,
        rounds: Option<Vec<VerifiedRound>>,
        out: &mut Outbox,
    ) -> Option<Verified> {
        let delivery = self.verifying.take().expect("rounds were being checked");
        if rounds.is_none() && delivery.turn == self.turn {
            self.distrust_source(ReplyKind::Rounds, out);
        }
        self.has_verified_waited = false;
        std::mem::replace(&mut self.verified, rounds.map(|rounds| Verified { rounds, delivery }))
    }

    /// The rounds to replay in this poll.
    pub fn take_verified(&mut self, out: &mut Outbox) -> Option<Verified> {
        if self.verified.is_some() && !std::mem::replace(&mut self.has_verified_waited, true) {
            out.poll_again();
            return None;
        }
        self.verified.take()
    }

    /// A source may leave certificates out, and others would refuse the history of such a log.
    pub fn cut_if_stripped(&mut self, rounds: &mut Vec<VerifiedRound>, mut certified: u64) {
        let is_too_far = |(round, _): &VerifiedRound| {
            let (number, before) = (round.header.number, certified);
            certified = if round.certificate.is_some() { number.max(before) } else { before };
            number > before + MAX_LISTED_CERTIFICATES as u64
        };
        if let Some(at) = rounds.iter().position(is_too_far) {
            let whole = rounds[..at].iter().rposition(|(round, _)| round.certificate.is_some());
            rounds.truncate(whole.map_or(0, |last| last + 1));
            self.run_before_certificate = 0;
        }
    }

    /// Returns whether that is further than before.
    pub fn on_run_before_certificate(&mut self, round: u64) -> bool {
        let is_further = round > self.run_before_certificate;
        self.run_before_certificate = self.run_before_certificate.max(round);
        is_further
    }

    pub fn on_replayed(&mut self, delivery: Delivery, has_progressed: bool, out: &mut Outbox) {
        if has_progressed {
            self.on_delivered(delivery, out);
        } else if delivery.turn == self.turn {
            self.try_next_source(out);
        }
    }

    /// A follower's own log has got it further, so sources may have failed only by coming second.
    pub fn on_overtaken(&mut self) {
        (self.failures, self.trouble) = Default::default();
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
            catch_up.first_missing(checkpoint(7), 2, 2, 1)
        };
        assert_eq!(after_a_failure(), Fetch::Index { checkpoint: 7 });
        assert_eq!(after_a_failure(), Fetch::Index { checkpoint: 4 });
        assert_eq!(after_a_failure(), Fetch::Rounds { from: 3 });
    }

    #[test]
    fn rounds_are_cut_at_the_last_certificate_before_a_run_that_no_honest_log_has() {
        let (config, mut head) = two_members();
        let (mut catch_up, certificate) =
            (CatchUp::new(Arc::new(Identity::new(&config))), Arc::new(head.certify()));
        let round = |number| {
            let (parcels, events, forged) = Default::default();
            let inputs = headwater_format::RoundInputs { number, parcels, events, forged };
            let header = headwater_format::Header { number, ..certificate.header.clone() };
            let certificate = [64, 192, 400].contains(&number).then(|| certificate.clone());
            (crate::message::FetchedRound { header, inputs, certificate }, Vec::new())
        };
        let mut rounds = (1..=400).map(round).collect();
        catch_up.cut_if_stripped(&mut rounds, 0);
        assert_eq!(rounds.len(), 192);
    }

    #[test]
    fn false_rounds_count_against_their_own_source_and_not_the_next() {
        for was_passed_over in [false, true] {
            let mut catch_up = CatchUp::new(Arc::new(Identity::new(&two_members().0)));
            let out = &mut Outbox::new(Now::default());
            catch_up.verifying = Some(Delivery::default());
            if was_passed_over {
                catch_up.try_next_source(out);
            }
            catch_up.on_verified(None, out);
            assert_eq!(catch_up.turn, 1);
        }
    }
}
