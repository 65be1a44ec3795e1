//! Fills in history behind the running head, one small offer at a time.
//!
//! Invariants: at most one request or job is under way. Peers take turns, so that none decides what
//! this member keeps. History counts as gone only once every peer, and each of a leader's mates, has
//! said that it lacks it. A follower asks one node of its group instead, and gives up only what that
//! one has. Once the head has ended, those that are out of reach are not waited for: they may never
//! return. Version 1 history is taken from a peer only if every other that has it agrees.

#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;

use headwater_format::limits::MAX_MEMBERS;
use headwater_store::{Filled, Offer};

use crate::config::{Identity, LinkId};
use crate::interface::Effect;
use crate::jobs::Task;
use crate::jobs::compare::Offers;
use crate::jobs::fill::{FillProgress, FillStep, Taking};
use crate::links::Links;
use crate::message::{Fetch, Found, Message};
use crate::notice::{Notice, ReplyKind};
use crate::outbox::Outbox;

/// Readers find damage without telling the member, so it looks this often while it is awake.
const LOOK_GAP_US: u64 = 1_000_000;
/// Leaves the links, the disk and the cores to the head between two offers: at least this long, and
/// twice as long as it took to take the last in.
const OFFER_GAP_US: u64 = 4_000;
const REPLY_TIMEOUT_US: u64 = 60_000_000;
/// A slower source is passed over while there are others.
const SLOW_REPLY_US: u64 = 2_000_000;
/// After nobody had anything. It doubles each time.
const REST_US: Range<u64> = 200_000..60_000_000;
/// The other nodes of a group.
const MAX_MATES: usize = 2;

enum Stage {
    Waiting {
        until_us: u64,
    },
    Asked {
        fetch: Fetch,
        link: LinkId,
        at_us: u64,
    },
    Working,
    /// The other sources are yet to be asked for the same rounds.
    Uncompared(Offers),
    Comparing {
        offers: Offers,
        awaited: Vec<(usize, LinkId)>,
        at_us: u64,
    },
}

#[derive(Clone, Copy, Default)]
struct Source {
    is_passed_over: bool,
    /// It has said that it lacks the round before this one.
    lacks_before: Option<u64>,
}

pub(crate) struct Filling {
    identity: Arc<Identity>,
    stage: Stage,
    wanted: Option<Range<u64>>,
    awaits_store: bool,
    is_follower: bool,
    has_ended: bool,
    history_from: u64,
    /// The members in the manifest's order, and then the mates.
    sources: [Source; MAX_MEMBERS + MAX_MATES],
    /// A leader's link to each of its mates, if it has one.
    mates: Vec<Option<LinkId>>,
    /// The one asked last.
    source: usize,
    /// Since all sources were last given another chance.
    has_progressed: bool,
    job_began_us: u64,
    next_ask_us: u64,
    rest_us: u64,
}

impl Filling {
    pub fn new(identity: Arc<Identity>) -> Self {
        Self {
            source: identity.me,
            identity,
            stage: Stage::Waiting { until_us: 0 },
            wanted: None,
            awaits_store: false,
            is_follower: false,
            has_ended: false,
            history_from: 1,
            sources: Default::default(),
            mates: Vec::new(),
            has_progressed: false,
            job_began_us: 0,
            next_ask_us: 0,
            rest_us: REST_US.start,
        }
    }

    pub fn history_from(&self) -> u64 {
        self.history_from
    }

    /// The peer may be back with more, or with another disk.
    pub fn on_new_link(&mut self, peer: usize) {
        self.sources[peer] = Source::default();
        (self.next_ask_us, self.rest_us) = (0, REST_US.start);
    }

    pub fn set_mates(&mut self, mates: Vec<Option<LinkId>>) {
        assert!(mates.len() <= MAX_MATES, "a group has three nodes");
        if self.mates != mates {
            self.mates = mates;
            self.mate_sources().for_each(|mate| self.on_new_link(mate));
        }
    }

    fn mate_sources(&self) -> Range<usize> {
        self.identity.members()..self.identity.members() + self.mates.len()
    }

    fn link_to(&self, source: usize, links: &Links) -> Option<LinkId> {
        match source.checked_sub(self.identity.members()) {
            Some(mate) => *self.mates.get(mate)?,
            None => links.link_to(source),
        }
    }

    fn start_over(&mut self) {
        (0..self.sources.len()).for_each(|source| self.on_new_link(source));
    }

    /// Don't call it while the member fetches rounds or a checkpoint, as the head comes first.
    pub fn advance(&mut self, is_follower: bool, has_ended: bool, links: &Links, out: &mut Outbox) {
        if (self.is_follower, self.has_ended) != (is_follower, has_ended) {
            (self.is_follower, self.has_ended) = (is_follower, has_ended);
            self.start_over();
        }
        match self.stage {
            Stage::Asked { link, at_us, .. } => {
                let is_lost = self.link_to(self.source, links) != Some(link);
                if is_lost || out.reached_or_wake(at_us + REPLY_TIMEOUT_US) {
                    self.pass_over(out);
                }
            }
            Stage::Waiting { until_us } => match self.wanted.clone().filter(|_| !self.awaits_store)
            {
                Some(wanted) if out.reached_or_wake(self.next_ask_us) => {
                    self.ask(wanted, links, out)
                }
                _ if until_us <= out.now_us() => self.run(FillStep::Look, out),
                _ => {}
            },
            Stage::Working => {}
            Stage::Uncompared(_) | Stage::Comparing { .. } => self.compare(links, out),
        }
    }

    fn compare(&mut self, links: &Links, out: &mut Outbox) {
        let (offers, awaited, at_us) = match std::mem::replace(&mut self.stage, Stage::Working) {
            Stage::Comparing { offers, awaited, at_us } => (offers, awaited, at_us),
            Stage::Uncompared(offers) if self.has_ended || links.unreachable().next().is_none() => {
                let awaited = self.ask_the_others(&offers.wanted, links, out);
                (offers, awaited, out.now_us())
            }
            _ => return self.try_later(out),
        };
        let is_lost = awaited.iter().any(|&(it, link)| self.link_to(it, links) != Some(link));
        let is_overdue = !awaited.is_empty() && out.reached_or_wake(at_us + REPLY_TIMEOUT_US);
        if awaited.is_empty() || (is_overdue && self.has_ended) {
            let manifest = self.identity.manifest.clone();
            self.run(FillStep::TakeIfAgreed { manifest, offers }, out);
        } else if is_lost || is_overdue {
            self.try_later(out);
        } else {
            self.stage = Stage::Comparing { offers, awaited, at_us };
        }
    }

    fn ask_the_others(
        &self,
        wanted: &Range<u64>,
        links: &Links,
        out: &mut Outbox,
    ) -> Vec<(usize, LinkId)> {
        let others =
            self.identity.peers().chain(self.mate_sources()).filter(|&it| it != self.source);
        let asked: Vec<_> = others.filter_map(|it| Some((it, self.link_to(it, links)?))).collect();
        for &(_, link) in &asked {
            out.push(Effect::Send { links: vec![link], message: Message::Fetch(fetch_of(wanted)) });
        }
        asked
    }

    fn try_later(&mut self, out: &mut Outbox) {
        self.back_off(out);
        self.stage = Stage::Waiting { until_us: out.now_us() + LOOK_GAP_US };
        out.poll_again();
    }

    fn back_off(&mut self, out: &Outbox) {
        self.next_ask_us = out.now_us() + self.rest_us;
        self.rest_us = REST_US.end.min(2 * self.rest_us);
    }

    fn ask(&mut self, wanted: Range<u64>, links: &Links, out: &mut Outbox) {
        let sources = self.mate_sources().end;
        let turns = (1..=sources).map(|step| (self.source + step) % sources);
        let mut willing = turns.filter(|&it| !self.sources[it].is_passed_over);
        let Some((source, link)) = willing.find_map(|it| Some((it, self.link_to(it, links)?)))
        else {
            return self.rest(wanted.end, links, out);
        };
        let fetch = fetch_of(&wanted);
        (self.source, self.stage) = (source, Stage::Asked { fetch, link, at_us: out.now_us() });
        out.wake_by(out.now_us() + REPLY_TIMEOUT_US);
        out.push(Effect::Send { links: vec![link], message: Message::Fetch(fetch) });
    }

    fn rest(&mut self, end: u64, links: &Links, out: &mut Outbox) {
        self.sources.iter_mut().for_each(|source| source.is_passed_over = false);
        if std::mem::take(&mut self.has_progressed) {
            return out.poll_again();
        }
        let lacks = |source: usize| {
            self.sources[source].lacks_before == Some(end)
                || (self.has_ended && self.link_to(source, links).is_none())
        };
        let for_good = if self.is_follower {
            lacks(self.source)
        } else {
            self.identity.peers().chain(self.mate_sources()).all(lacks)
        };
        self.back_off(out);
        self.run(FillStep::Pause { end, for_good }, out);
    }

    fn pass_over(&mut self, out: &mut Outbox) {
        self.sources[self.source].is_passed_over = true;
        self.stage = Stage::Waiting { until_us: out.now_us() + LOOK_GAP_US };
        out.poll_again();
    }

    fn note_lack(&mut self) {
        let lacks_before = self.wanted.as_ref().map(|wanted| wanted.end);
        self.sources[self.source] = Source { is_passed_over: true, lacks_before };
    }

    fn run(&mut self, step: FillStep, out: &mut Outbox) {
        (self.stage, self.job_began_us) = (Stage::Working, out.now_us());
        out.run(Task::Fill(step));
    }

    pub fn on_fetched(&mut self, from: LinkId, asked: Fetch, found: Found, out: &mut Outbox) {
        if let Stage::Comparing { offers, awaited, .. } = &mut self.stage
            && asked == fetch_of(&offers.wanted)
            && let Some(place) = awaited.iter().position(|&(_, link)| link == from)
        {
            let (source, _) = awaited.swap_remove(place);
            return match found {
                Found::History(Offer::Part(part)) => {
                    offers.others.push((member_of(source, &self.identity), part))
                }
                Found::History(Offer::Nothing | Offer::Gone) => {}
                _ => self.try_later(out),
            };
        }
        let Stage::Asked { fetch, link, at_us } = self.stage else { return };
        if (from, asked) != (link, fetch) {
            return;
        }
        let is_slow = out.now_us() > at_us + SLOW_REPLY_US;
        self.sources[self.source] = Source { is_passed_over: is_slow, lacks_before: None };
        match found {
            Found::History(Offer::Part(part)) => {
                let is_trusted = self.is_follower || self.mate_sources().contains(&self.source);
                let manifest = self.identity.manifest.clone();
                self.run(FillStep::Take { manifest, part, is_trusted }, out);
            }
            Found::History(Offer::Nothing) if self.is_follower => self.pass_over(out),
            Found::History(Offer::Nothing | Offer::Gone) => {
                self.note_lack();
                self.pass_over(out);
            }
            _ => self.pass_over(out),
        }
    }

    pub fn on_progress(&mut self, progress: FillProgress, out: &mut Outbox) {
        let FillProgress { filled, wanted, awaits_store, history_from } = progress;
        let mut next = Stage::Waiting { until_us: out.now_us() + LOOK_GAP_US };
        match filled {
            Ok(None) => {}
            Ok(Some(Taking::Uncompared(first))) => {
                // The others are asked just what the first was, or not at all.
                if let Some(wanted) = wanted.clone().filter(|_| wanted == self.wanted) {
                    let (first_member, others) =
                        (member_of(self.source, &self.identity), Vec::new());
                    next = Stage::Uncompared(Offers { wanted, first, first_member, others });
                }
            }
            Ok(Some(Taking::Disputed(dispute))) => {
                out.notify(dispute);
                self.back_off(out);
            }
            Ok(Some(Taking::Done(Filled::Some))) => {
                (self.has_progressed, self.rest_us) = (true, REST_US.start);
                let gap_us = 2 * (out.now_us() - self.job_began_us);
                self.next_ask_us = out.now_us() + gap_us.clamp(OFFER_GAP_US, REST_US.start);
            }
            Ok(Some(Taking::Done(Filled::Later))) => {
                self.next_ask_us = out.now_us() + REST_US.start
            }
            Ok(Some(Taking::Done(Filled::Nothing))) => self.note_lack(),
            Ok(Some(Taking::Done(Filled::False(_)))) => {
                let peer = member_of(self.source, &self.identity);
                out.notify(Notice::FalseReply { peer, what: ReplyKind::History });
                self.note_lack();
            }
            Err(error) => {
                out.notify(Notice::CannotFillIn(error.to_string()));
                self.next_ask_us = out.now_us() + REST_US.end;
            }
        }
        match (&self.wanted, &wanted) {
            (Some(_), None) => out.notify(Notice::HistoryFilledIn),
            (before, Some(now)) if before.as_ref().is_none_or(|before| before.end < now.end) => {
                if history_from < now.end {
                    out.notify(Notice::FillingIn { first: now.start, last: now.end - 1 });
                }
                self.start_over();
            }
            _ => {}
        }
        if history_from > self.history_from {
            out.notify(Notice::HistoryStarts { first: history_from });
        }
        (self.wanted, self.awaits_store, self.history_from) = (wanted, awaits_store, history_from);
        self.stage = next;
    }
}

fn member_of(source: usize, identity: &Identity) -> usize {
    if source < identity.members() { source } else { identity.me }
}

fn fetch_of(wanted: &Range<u64>) -> Fetch {
    Fetch::History { from: wanted.start, until: wanted.end }
}
