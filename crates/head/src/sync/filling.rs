//! Fills in history behind the running head. It takes one offer at a time, and asks [`ahead`] for more.
//!
//! Invariants: at most one job is under way. Peers take turns, so that none decides what
//! this member keeps. History counts as gone only once every peer, and each of a leader's mates, has
//! said that it lacks it. A follower asks its mates instead, and gives up only what one of
//! them has. Once the head has ended, those that are out of reach are not waited for: they may never
//! return. Version 1 history is taken from a peer only if every other that has it agrees, and its
//! payers count only if all have it. No source gives more rounds without a certificate than an honest one can have. Below a gap, only a
//! mate's rounds are taken with no header to lead down to them.

mod ahead;
#[cfg(test)]
mod certificate_tests;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use backon::{BackoffBuilder, ExponentialBackoff, ExponentialBuilder};
use headwater_mutants::mutant;
use headwater_store::{Filled, Offer};

use self::ahead::{Ahead, Request};
use super::copies::Copies;
use super::sources::{Asked, Candidates, Chooser, Source};
use crate::config::{Identity, LinkId};
use crate::jobs::Task;
use crate::jobs::compare::Offers;
use crate::jobs::fill::{FillJob, FillProgress, FillStep, Taking};
use crate::message::{Fetch, Found};
use crate::notice::{Notice, ReplyKind};
use crate::outbox::Outbox;
use crate::timing::{
    LONGEST_REST_US, LOOK_GAP_US, OFFER_GAP_US, OFFER_TIMEOUT_US, SHORTEST_REST_US, SLOW_REPLY_US,
};

/// After nobody had anything.
const RESTS: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_micros(SHORTEST_REST_US))
    .with_max_delay(Duration::from_micros(LONGEST_REST_US))
    .without_max_times();

enum Stage {
    Waiting {
        until_us: u64,
    },
    Asked(Asked),
    AskedBelowGap(Asked),
    Working,
    /// The other sources are yet to be asked for the same rounds.
    Uncompared(Offers),
    Comparing {
        offers: Offers,
        awaited: Vec<Asked>,
    },
}

/// A source has said that it lacks the round `before` this one.
#[derive(Clone, Copy)]
struct Lack {
    before: u64,
    is_still_looking: bool,
}

/// How much history a node has.
#[derive(Clone, Copy)]
pub struct Held {
    /// All from this round on.
    pub from: u64,
    pub is_filling_in: bool,
    /// It lacks some that only one of its mates has, or cannot tell yet.
    pub lacks_single_copy: bool,
    /// When the look began that showed this.
    pub seen_us: u64,
}

pub(crate) struct Filling {
    identity: Arc<Identity>,
    stage: Stage,
    wanted: Option<Range<u64>>,
    awaits_store: bool,
    is_follower: bool,
    has_ended: bool,
    history_from: u64,
    payers_from: u64,
    holes: Vec<Range<u64>>,
    held: Option<Held>,
    /// History leads from this round to the final snapshot.
    final_from: Option<u64>,
    /// When the final state may next be rebuilt from history.
    rebuild_at_us: Option<u64>,
    rebuild_rests: ExponentialBackoff,
    copies: Copies,
    /// Nobody had more of a hole, so it is time for one try below a gap.
    is_below_gap_due: bool,
    chooser: Chooser,
    ahead: Ahead,
    /// When the offer in turn became that, and whether it was asked for ahead.
    turn: (u64, bool),
    was_asked_for_all: bool,
    lacks: BTreeMap<Source, Lack>,
    /// How many rounds each has given since the last certificate, in offers that had none.
    uncertified: BTreeMap<Source, u64>,
    /// Since all sources were last given another chance.
    has_progressed: bool,
    job_began_us: u64,
    /// How long the last offer was waited for.
    reply_us: u64,
    next_ask_us: u64,
    rests: ExponentialBackoff,
}

impl Filling {
    pub fn new(identity: Arc<Identity>) -> Self {
        Self {
            chooser: Chooser::new(&identity),
            ahead: Ahead::default(),
            turn: (0, false),
            was_asked_for_all: false,
            identity,
            stage: Stage::Waiting { until_us: 0 },
            wanted: None,
            awaits_store: false,
            is_follower: false,
            has_ended: false,
            history_from: 1,
            payers_from: 1,
            holes: Vec::new(),
            held: None,
            final_from: None,
            rebuild_at_us: None,
            rebuild_rests: RESTS.build(),
            copies: Copies::default(),
            is_below_gap_due: false,
            lacks: BTreeMap::new(),
            uncertified: BTreeMap::new(),
            has_progressed: false,
            job_began_us: 0,
            reply_us: 0,
            next_ask_us: 0,
            rests: RESTS.build(),
        }
    }

    /// Where history starts for clients.
    pub fn payers_from(&self) -> u64 {
        self.payers_from
    }

    /// None until it has looked.
    pub fn held(&self) -> Option<Held> {
        self.held
    }

    /// Whether to load again, as history leads from round `own` to the final snapshot. It rests
    /// before each try, and so before the first lets peers send whole rounds, which say more.
    pub fn take_rebuild(&mut self, own: u64, out: &mut Outbox) -> bool {
        if self.final_from.is_none_or(|first| first > own + 1) {
            return false;
        }
        let at_us = *self.rebuild_at_us.get_or_insert_with(|| {
            out.now_us() + self.rebuild_rests.next().unwrap_or_default().as_micros() as u64
        });
        self.rebuild_at_us.take_if(|_| out.reached_or_wake(at_us)).is_some()
    }

    fn compare_copies(&mut self) {
        let is_single = self.copies.may_be_single(&self.holes);
        self.held.iter_mut().for_each(|held| held.lacks_single_copy = is_single);
    }

    /// The source may be back with more, or with another disk.
    pub fn on_new_link(&mut self, source: Source) {
        self.chooser.forgive(source);
        self.lacks.remove(&source);
        (self.next_ask_us, self.rests) = (0, RESTS.build());
    }

    fn start_over(&mut self) {
        self.ahead.stop();
        self.chooser.forgive_all();
        self.lacks.clear();
        (self.next_ask_us, self.rests) = (0, RESTS.build());
    }

    /// Don't call it while the member fetches rounds or a checkpoint, as the head comes first.
    pub fn advance(&mut self, has_ended: bool, candidates: Candidates, out: &mut Outbox) {
        let is_follower = candidates.links.is_none();
        if (self.is_follower, self.has_ended) != (is_follower, has_ended) {
            (self.is_follower, self.has_ended) = (is_follower, has_ended);
            self.start_over();
        }
        if self.copies.advance(candidates.mates, !self.holes.is_empty(), out) {
            self.compare_copies();
        }
        if matches!(self.stage, Stage::Waiting { .. }) && std::mem::take(&mut self.is_below_gap_due)
        {
            self.ask_below_gap(candidates, out);
        }
        match self.stage {
            Stage::AskedBelowGap(asked) => {
                if asked.is_lost(candidates) || is_overdue(&asked, out) {
                    self.try_later(out);
                }
            }
            Stage::Asked(asked) => {
                if asked.is_lost(candidates) || is_overdue(&asked, out) {
                    self.pass_over(out);
                }
            }
            Stage::Waiting { until_us } => match self.wanted.clone().filter(|_| !self.awaits_store)
            {
                Some(wanted) if out.reached_or_wake(self.next_ask_us) => {
                    self.ask(wanted, candidates, out)
                }
                _ if until_us <= out.now_us() => self.run(FillStep::Look, out),
                _ => {}
            },
            Stage::Working => {}
            Stage::Uncompared(_) | Stage::Comparing { .. } => self.compare(candidates, out),
        }
        if let Some(wanted) = self.wanted.as_ref().filter(|_| !self.awaits_store) {
            let awaits_one = matches!(self.stage, Stage::Asked(_));
            self.ahead.ask(wanted.start, awaits_one, &mut self.chooser, candidates, out);
        }
    }

    fn compare(&mut self, candidates: Candidates, out: &mut Outbox) {
        let has_all_peers =
            self.identity.peers().all(|it| candidates.link_to(Source::Peer(it)).is_some());
        let (offers, awaited) = match std::mem::replace(&mut self.stage, Stage::Working) {
            Stage::Comparing { offers, awaited } => (offers, awaited),
            Stage::Uncompared(offers) if self.has_ended || has_all_peers => {
                let others = candidates.all().filter(|&it| it != self.chooser.current());
                let ask = |other| candidates.ask(other, fetch_of(&offers.wanted), out);
                let awaited = others.filter_map(ask).collect();
                (offers, awaited)
            }
            _ => return self.try_later(out),
        };
        let is_overdue = awaited.iter().any(|asked| is_overdue(asked, out));
        if awaited.is_empty() || (is_overdue && self.has_ended) {
            let manifest = self.identity.known.get();
            self.run(FillStep::TakeIfAgreed { manifest, offers }, out);
        } else if is_overdue || awaited.iter().any(|asked| asked.is_lost(candidates)) {
            self.try_later(out);
        } else {
            self.stage = Stage::Comparing { offers, awaited };
        }
    }

    fn try_later(&mut self, out: &mut Outbox) {
        self.back_off(out);
        self.stage = Stage::Waiting { until_us: out.now_us() + LOOK_GAP_US };
        out.poll_again();
    }

    fn back_off(&mut self, out: &Outbox) {
        self.next_ask_us = out.now_us() + self.rests.next().unwrap_or_default().as_micros() as u64;
    }

    fn ask(&mut self, wanted: Range<u64>, candidates: Candidates, out: &mut Outbox) {
        // Or a liar could take just the turns in which an honest source would send a certificate.
        let owing = Some(self.chooser.current()).filter(|it| self.uncertified.contains_key(it));
        if owing.is_some() {
            self.ahead.stop();
        }
        self.ahead.ask(wanted.start, false, &mut self.chooser, candidates, out);
        let early = self.ahead.take(wanted);
        self.turn = (out.now_us(), early.is_ok());
        let wanted = match early {
            Err(rounds) => rounds,
            Ok(Request { asked, reply, .. }) => {
                self.chooser.give_turn(asked.source);
                self.stage = Stage::Asked(asked);
                reply.into_iter().for_each(|(found, reply_us)| self.on_reply(found, reply_us, out));
                return out.poll_again();
            }
        };
        let source = self.chooser.choose(candidates, |it| Some(it) == owing);
        let source = source.or_else(|| self.chooser.choose(candidates, |_| true));
        let Some(asked) = source.and_then(|it| candidates.ask(it, fetch_of(&wanted), out)) else {
            return self.rest(wanted.end, candidates, out);
        };
        self.stage = Stage::Asked(asked);
        out.wake_by(asked.at_us + OFFER_TIMEOUT_US);
    }

    fn ask_below_gap(&mut self, candidates: Candidates, out: &mut Outbox) {
        let given_up = self.holes.iter().rev().filter(|hole| hole.end <= self.history_from);
        let next = given_up.filter_map(|hole| self.copies.below_gap(hole)).next();
        if let Some((link, rounds)) = next.filter(|_| !mutant("copy-nothing-below-a-gap"))
            && let Some(mate) = candidates.mates.iter().position(|it| it.link == Some(link))
            && let Some(asked) = candidates.ask(Source::Mate(mate), fetch_of(&rounds), out)
        {
            self.stage = Stage::AskedBelowGap(asked);
        }
    }

    fn rest(&mut self, end: u64, candidates: Candidates, out: &mut Outbox) {
        self.chooser.forgive_all();
        if std::mem::take(&mut self.has_progressed) {
            return out.poll_again();
        }
        let lack = |source| self.lacks.get(&source).filter(|lack| lack.before == end);
        let is_away = |source| candidates.link_to(source).is_none();
        let for_good = if self.is_follower {
            let has_given_up = |mate| lack(mate).is_some_and(|lack| !lack.is_still_looking);
            candidates.all().all(|mate| lack(mate).is_some() || is_away(mate))
                && (candidates.all().any(has_given_up)
                    || (self.has_ended && candidates.all().all(is_away)))
        } else {
            candidates.all().all(|it| lack(it).is_some() || (self.has_ended && is_away(it)))
        };
        self.back_off(out);
        self.is_below_gap_due = true;
        self.run(FillStep::Pause { end, for_good }, out);
    }

    fn pass_over(&mut self, out: &mut Outbox) {
        self.chooser.pass_over();
        self.stage = Stage::Waiting { until_us: out.now_us() + LOOK_GAP_US };
        out.poll_again();
    }

    fn note_lack(&mut self, is_still_looking: bool) {
        self.chooser.pass_over();
        let lack = self.wanted.as_ref().map(|it| Lack { before: it.end, is_still_looking });
        self.lacks.extend(lack.map(|lack| (self.chooser.current(), lack)));
    }

    fn run(&mut self, step: FillStep, out: &mut Outbox) {
        (self.stage, self.job_began_us) = (Stage::Working, out.now_us());
        let uncertified = self.uncertified.get(&self.chooser.current()).copied().unwrap_or(0);
        out.run(Task::Fill(FillJob { step, uncertified }));
    }

    pub fn on_fetched(&mut self, link: LinkId, fetch: Fetch, found: Found, out: &mut Outbox) {
        if let Found::Held(held) = &found
            && fetch == Fetch::Held
        {
            self.copies.on_held(link, held.clone(), out);
            return self.compare_copies();
        }
        if matches!(self.stage, Stage::AskedBelowGap(it) if it.is_answered_by(link, fetch)) {
            let Found::History(Offer::Part(part)) = found else { return self.try_later(out) };
            let manifest = self.identity.known.get();
            return self.run(FillStep::TakeBelowGap { manifest, part }, out);
        }
        if let Stage::Comparing { offers, awaited } = &mut self.stage
            && let Some(place) = awaited.iter().position(|it| it.is_answered_by(link, fetch))
        {
            let member = awaited.swap_remove(place).source.member(&self.identity);
            return match found {
                Found::History(Offer::Part(part)) => offers.others.push((member, part)),
                Found::History(Offer::Nothing | Offer::Gone) => {}
                _ => self.try_later(out),
            };
        }
        match self.stage {
            Stage::Asked(asked) if asked.is_answered_by(link, fetch) => {
                self.on_reply(found, out.now_us() - asked.at_us, out)
            }
            _ => self.ahead.on_fetched(link, fetch, found, out),
        }
    }

    fn on_reply(&mut self, found: Found, reply_us: u64, out: &mut Outbox) {
        let (Stage::Asked(asked), (since_us, was_early)) = (&self.stage, self.turn) else { return };
        self.was_asked_for_all =
            self.wanted.as_ref().is_some_and(|it| asked.is_for(asked.source, fetch_of(it)));
        self.lacks.remove(&asked.source);
        self.reply_us = out.now_us() - since_us;
        if was_early {
            self.ahead.note_reply_time(reply_us);
        }
        if reply_us > SLOW_REPLY_US {
            self.chooser.pass_over();
        }
        match found {
            Found::History(Offer::Part(part)) => {
                let is_trusted = matches!(asked.source, Source::Mate(_));
                let manifest = self.identity.known.get();
                self.run(FillStep::Take { manifest, part, is_trusted }, out);
            }
            Found::History(offer @ (Offer::Nothing | Offer::Gone)) => {
                self.note_lack(offer == Offer::Nothing);
                self.pass_over(out);
            }
            // The call has failed, so it is as good as away.
            _ if matches!(asked.source, Source::Leaver(_)) && self.has_ended => {
                self.note_lack(false);
                self.pass_over(out);
            }
            _ => self.pass_over(out),
        }
    }

    pub fn reseat(&mut self, identity: Arc<Identity>) {
        (self.chooser, self.identity) = (Chooser::new(&identity), identity);
        self.ahead = Ahead::default();
        self.lacks.clear();
        self.uncertified.clear();
    }

    pub fn on_progress(&mut self, progress: FillProgress, out: &mut Outbox) {
        let FillProgress { filled, uncertified, wanted, awaits_store, history_from, holes, .. } =
            progress;
        (self.final_from, self.payers_from) = (progress.final_from, progress.payers_from);
        let mut next = Stage::Waiting { until_us: out.now_us() + LOOK_GAP_US };
        match filled {
            Ok(None) => {}
            Ok(Some(Taking::Uncompared(first))) => {
                // The others are asked just what the first was, or not at all.
                self.ahead.stop();
                if let Some(wanted) =
                    wanted.clone().filter(|_| wanted == self.wanted && self.was_asked_for_all)
                {
                    let (first_member, others) =
                        (self.chooser.current().member(&self.identity), Vec::new());
                    next = Stage::Uncompared(Offers {
                        wanted,
                        first,
                        first_member,
                        me: self.identity.me,
                        others,
                    });
                }
            }
            Ok(Some(Taking::Disputed(dispute))) => {
                out.notify(dispute);
                self.back_off(out);
            }
            // The rest of that stretch is now a hole like any other.
            Ok(Some(Taking::BelowGap(Filled::Some))) => self.start_over(),
            Ok(Some(Taking::BelowGap(Filled::False(why)))) => out.notify(Notice::CannotFillIn(why)),
            Ok(Some(Taking::BelowGap(Filled::Nothing | Filled::Later))) => {}
            Ok(Some(Taking::Done(Filled::Some))) => {
                (self.has_progressed, self.rests) = (true, RESTS.build());
                progress
                    .taken
                    .into_iter()
                    .for_each(|(rounds, bytes)| self.ahead.on_taken(rounds, bytes));
                match uncertified {
                    0 => self.uncertified.clear(),
                    count => _ = self.uncertified.insert(self.chooser.current(), count),
                }
                // It works about half of the time, and waiting for an offer is rest too.
                let gap_us = (out.now_us() - self.job_began_us).saturating_sub(self.reply_us);
                self.next_ask_us = out.now_us() + gap_us.clamp(OFFER_GAP_US, SHORTEST_REST_US);
            }
            Ok(Some(Taking::Done(Filled::Later))) => {
                self.next_ask_us = out.now_us() + SHORTEST_REST_US
            }
            Ok(Some(Taking::Done(Filled::Nothing))) => self.note_lack(false),
            Ok(Some(Taking::Done(Filled::False(_)))) => {
                let peer = self.chooser.current().member(&self.identity);
                out.notify(Notice::FalseReply { peer, what: ReplyKind::History });
                self.note_lack(false);
            }
            Err(error) => {
                out.notify(Notice::CannotFillIn(error.to_string()));
                self.next_ask_us = out.now_us() + LONGEST_REST_US;
            }
        }
        match (&self.wanted, &wanted) {
            (Some(_), None) => out.notify(Notice::HistoryFilledIn),
            // Holes that were given up only take turns.
            (_, Some(now)) if now.end <= history_from => {}
            (before, Some(now)) if before.as_ref().is_none_or(|before| before.end < now.end) => {
                out.notify(Notice::FillingIn { first: now.start, last: now.end - 1 });
                self.uncertified.clear();
                self.start_over();
            }
            _ => {}
        }
        if history_from > self.history_from {
            out.notify(Notice::HistoryStarts { first: history_from });
        }
        let from = wanted.as_ref().map_or(history_from, |it| it.end.max(history_from));
        let (is_filling_in, seen_us) = (history_from < from, self.job_began_us);
        let lacks_single_copy = self.copies.may_be_single(&holes);
        self.held = Some(Held { from, is_filling_in, lacks_single_copy, seen_us });
        self.holes = holes;
        (self.wanted, self.awaits_store, self.history_from) = (wanted, awaits_store, history_from);
        self.stage = next;
    }
}

fn is_overdue(asked: &Asked, out: &mut Outbox) -> bool {
    out.reached_or_wake(asked.at_us + OFFER_TIMEOUT_US)
}

fn fetch_of(wanted: &Range<u64>) -> Fetch {
    Fetch::History { from: wanted.start, until: wanted.end }
}
