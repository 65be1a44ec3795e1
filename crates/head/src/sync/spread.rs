//! Fetches many pieces or rounds from all peers at once, a stretch from each, and gives them out in order.
//!
//! Invariant: a stretch is checked by itself against a certificate, so no source can spoil another's.
//! One that is late or short earns a strike, and only the sources with the fewest are asked. Whatever
//! this cannot get is left to [`CatchUp`](super::CatchUp), which asks one source at a time.
//! `journal/decisions/a-quick-return.md` has the measurements.

use std::collections::BTreeMap;
use std::ops::Range;

use headwater_format::encoded_len;
use headwater_mutants::mutant;

use super::sources::{Asked, Candidates, Source};
use crate::config::{Identity, LinkId};
use crate::jobs::Task;
use crate::jobs::stretch::{Failure, Goods, Sound, Wares};
use crate::message::{Fetch, Found};
use crate::notice::Notice;
use crate::outbox::Outbox;
use crate::sizes::REPLY_BYTES;
use crate::timing::{FETCH_TIMEOUT_US, PROMPT_REPLY_US};

/// Well below a reply's limit, as the size of a stretch is only guessed.
const AIMED_BYTES: usize = REPLY_BYTES * 2 / 3;
/// It starts small, so that a thin link shows before much is on its way.
const FIRST_STRIDE: u64 = 2;
const FIRST_WIDTH: usize = 2;
const LEAST_ITEMS: u64 = FIRST_STRIDE * FIRST_WIDTH as u64;
const MOST_WIDTH: usize = 24;
/// A peer drops the link of one that has eight requests running.
const MOST_OF_ONE_SOURCE: usize = 3;
/// Checked rounds take six times their packed size, so only those that are next are checked.
const MOST_CHECKED: usize = 16;
const MOST_UNCHECKED_BYTES: usize = 128 << 20;
const MOST_STRETCHES: usize = 256;
/// A source with so many is not asked.
const LAST_STRIKE: u8 = 8;

enum Stage {
    Wanted,
    Asked(Asked),
    Arrived { source: Source, found: Found, bytes: usize },
    Checking(Source),
    Ready(Goods),
}

struct Stretch {
    until: u64,
    stage: Stage,
}

/// The work on one range of pieces or rounds.
struct Haul {
    wares: Wares,
    /// By their first item. They leave no gap, and end where `unasked` begins.
    stretches: BTreeMap<u64, Stretch>,
    unasked: Range<u64>,
    /// How many items a request is for, and how many requests may be open.
    stride: u64,
    width: usize,
    /// When the last reply was asked for, and when it came.
    last_reply_us: Range<u64>,
}

#[derive(Default)]
pub(super) struct Spread {
    haul: Option<Haul>,
    /// Tells the checks of this haul from those of an earlier one.
    hauls: u64,
    /// Also those that are no longer wanted, as their sources still count them.
    unanswered: Vec<Asked>,
    strikes: BTreeMap<Source, u8>,
    /// Some source has sent a full reply in good time. On a thin link, requests would only queue.
    is_link_quick: bool,
}

impl Spread {
    /// Returns whether it has taken these items on.
    pub fn start(&mut self, wares: Wares, items: Range<u64>, out: &mut Outbox) -> bool {
        let is_worth_it =
            items.end >= items.start + LEAST_ITEMS && !mutant("fetch-from-one-source");
        if !self.is_link_quick || !is_worth_it {
            return false;
        }
        self.hauls += 1;
        self.haul = Some(Haul {
            wares,
            stretches: BTreeMap::new(),
            unasked: items,
            stride: FIRST_STRIDE,
            width: FIRST_WIDTH,
            last_reply_us: out.now_us()..out.now_us(),
        });
        out.poll_again();
        true
    }

    /// Whether it has yet to learn how quick the link is, or has given up.
    pub fn is_untried(&self) -> bool {
        !self.is_link_quick && !mutant("fetch-from-one-source")
    }

    pub fn wares(&self) -> Option<&Wares> {
        self.haul.as_ref().map(|haul| &haul.wares)
    }

    /// The first item that has yet to be given out.
    pub fn front(&self) -> Option<u64> {
        let haul = self.haul.as_ref()?;
        Some(haul.stretches.keys().next().copied().unwrap_or(haul.unasked.start))
    }

    pub fn awaits(&self, link: LinkId) -> bool {
        let mut stretches = self.haul.iter().flat_map(|haul| haul.stretches.values());
        stretches.any(|it| matches!(it.stage, Stage::Asked(asked) if asked.link == link))
    }

    pub fn stop(&mut self) {
        self.haul = None;
    }

    /// Until some source has shown itself to be quick.
    pub fn give_up(&mut self, out: &mut Outbox) {
        (self.haul, self.is_link_quick) = (None, false);
        out.poll_again();
    }

    /// That source has sent a full reply in good time. It is asked last, if it had struck out.
    pub fn on_quick_source(&mut self, source: Source) {
        self.is_link_quick = true;
        self.strikes.entry(source).and_modify(|it| *it = (*it).min(LAST_STRIKE - 1));
    }

    /// For when the member has caught up.
    pub fn forget_sources(&mut self) {
        self.is_link_quick = false;
        self.strikes.clear();
    }

    pub fn advance(&mut self, candidates: Candidates, out: &mut Outbox) {
        self.unanswered.retain(|it| !it.is_lost(candidates));
        self.take_back_overdue(candidates, out);
        self.check(candidates.identity, out);
        self.ask(candidates, out);
    }

    fn take_back_overdue(&mut self, candidates: Candidates, out: &mut Outbox) {
        let Some(Haul { stretches, last_reply_us, .. }) = &mut self.haul else { return };
        let patience_us = PROMPT_REPLY_US.max(4 * (last_reply_us.end - last_reply_us.start));
        let mut is_link_thin = false;
        for Stretch { stage, .. } in stretches.values_mut() {
            let Stage::Asked(asked) = *stage else { continue };
            let is_overtaken = asked.at_us <= last_reply_us.start
                && last_reply_us.start < last_reply_us.end
                && !mutant("wait-for-an-overtaken-source");
            let strikes = if asked.is_lost(candidates) {
                1
            } else if out.reached_or_wake(asked.at_us + FETCH_TIMEOUT_US) {
                is_link_thin |= last_reply_us.end <= asked.at_us;
                LAST_STRIKE
            } else if is_overtaken && out.reached_or_wake(asked.at_us + patience_us) {
                1
            } else {
                continue;
            };
            strike(&mut self.strikes, asked.source, strikes);
            *stage = Stage::Wanted;
        }
        if is_link_thin {
            self.give_up(out);
        }
    }

    fn check(&mut self, identity: &Identity, out: &mut Outbox) {
        let Some(Haul { wares, stretches, .. }) = &mut self.haul else { return };
        for (&from, &mut Stretch { until, ref mut stage }) in
            stretches.iter_mut().take(MOST_CHECKED)
        {
            if let Stage::Arrived { source, .. } = *stage
                && let Stage::Arrived { found, .. } =
                    std::mem::replace(stage, Stage::Checking(source))
            {
                let (haul, wares, manifest) = (self.hauls, wares.clone(), identity.known.get());
                out.run(Task::CheckStretch { haul, items: from..until, wares, manifest, found });
            }
        }
    }

    fn ask(&mut self, candidates: Candidates, out: &mut Outbox) {
        let Self { haul: Some(haul), unanswered, strikes, .. } = self else { return };
        let strikes_of = |source: &Source| strikes.get(source).copied().unwrap_or(0);
        let linked = candidates
            .all()
            .filter(|&it| matches!(it, Source::Peer(_)) && candidates.link_to(it).is_some());
        let mut sources = Vec::from_iter(linked.filter(|it| strikes_of(it) < LAST_STRIKE));
        let fewest = sources.iter().map(strikes_of).min();
        sources.retain(|it| Some(strikes_of(it)) == fewest);
        while let Some(from) = haul.next_to_ask() {
            let load = |source| unanswered.iter().filter(|it| it.source == source).count();
            let least = sources.iter().copied().min_by_key(|it| load(*it));
            let Some(source) = least.filter(|it| load(*it) < MOST_OF_ONE_SOURCE) else { break };
            let until = haul.cut_stretch(from);
            let Some(asked) = candidates.ask(source, haul.wares.fetch(from..until), out) else {
                break;
            };
            unanswered.push(asked);
            haul.stretches.insert(from, Stretch { until, stage: Stage::Asked(asked) });
            out.wake_by(asked.at_us + FETCH_TIMEOUT_US);
        }
        let is_awaited = |it: &Stretch| matches!(it.stage, Stage::Asked(_));
        let front = haul.stretches.values().next();
        if front.is_none_or(|it| matches!(it.stage, Stage::Wanted))
            && !haul.stretches.values().any(is_awaited)
            && (sources.is_empty()
                || out.reached_or_wake(haul.last_reply_us.end + FETCH_TIMEOUT_US))
        {
            self.give_up(out);
        }
    }

    pub fn on_fetched(&mut self, link: LinkId, fetch: Fetch, found: Found, out: &Outbox) {
        let place = self.unanswered.iter().position(|it| it.is_answered_by(link, fetch));
        let Some(asked) = place.map(|it| self.unanswered.remove(it)) else { return };
        let Asked { source, at_us, .. } = asked;
        let Some(haul) = &mut self.haul else { return };
        let is_for_it = |(from, it): &(&u64, &mut Stretch)| {
            haul.wares.fetch(**from..it.until) == fetch
                && matches!(it.stage, Stage::Wanted | Stage::Asked(_))
        };
        let Some((_, stretch)) = haul.stretches.iter_mut().find(is_for_it) else { return };
        stretch.stage = Stage::Arrived { source, bytes: encoded_len(&found), found };
        // Nothing overtakes the only source that is asked.
        strike(&mut self.strikes, source, asked.is_slow(out).into());
        haul.last_reply_us = at_us..out.now_us().max(at_us + 1);
        // Once the link is full, more requests would only make each of them wait longer.
        haul.width = match out.now_us() - at_us <= PROMPT_REPLY_US {
            true => MOST_WIDTH.min(haul.width + 1),
            false => FIRST_WIDTH.max(haul.width - 1),
        };
    }

    pub fn on_checked(
        &mut self,
        (haul, from): (u64, u64),
        checked: Result<Sound, Failure>,
        identity: &Identity,
        out: &mut Outbox,
    ) {
        let Some(haul) = self.haul.as_mut().filter(|_| haul == self.hauls) else { return };
        let Some(Stretch { until, stage }) = haul.stretches.get_mut(&from) else { return };
        let Stage::Checking(source) = std::mem::replace(stage, Stage::Wanted) else {
            panic!("a stretch waits for its check")
        };
        let Sound { items, bytes, is_skimped, goods } = match checked {
            Ok(sound) => sound,
            Err(failure) => {
                if failure == Failure::False {
                    let (peer, what) = (source.member(identity), haul.wares.kind());
                    out.notify(Notice::FalseReply { peer, what });
                }
                return strike(&mut self.strikes, source, LAST_STRIKE);
            }
        };
        let rest = from + items..*until;
        (*until, *stage) = (rest.start.min(rest.end), Stage::Ready(goods));
        if is_skimped || (!rest.is_empty() && bytes < AIMED_BYTES) {
            strike(&mut self.strikes, source, 1);
        }
        if !rest.is_empty() {
            haul.stretches.insert(rest.start, Stretch { until: rest.end, stage: Stage::Wanted });
        }
        let fitting = items * AIMED_BYTES as u64 / bytes.max(1) as u64;
        haul.stride = fitting.clamp(1, 2 * haul.stride);
    }

    /// Up to so many stretches from the front, if they are ready.
    pub fn take(&mut self, most: usize, out: &mut Outbox) -> Vec<Goods> {
        let (mut taken, Some(haul)) = (Vec::new(), &mut self.haul) else { return Vec::new() };
        while let Some(first) = haul.stretches.first_entry().filter(|_| taken.len() < most)
            && matches!(first.get().stage, Stage::Ready(_))
            && let Stage::Ready(goods) = first.remove().stage
        {
            taken.push(goods);
            out.poll_again();
        }
        if haul.stretches.is_empty() && haul.unasked.is_empty() {
            self.haul = None;
        }
        taken
    }
}

impl Haul {
    /// Where the next request begins, if there is room for it.
    fn next_to_ask(&self) -> Option<u64> {
        let (mut open, mut unchecked_bytes, mut wanted) = (0, 0, None);
        for (place, (&from, stretch)) in self.stretches.iter().enumerate() {
            match stretch.stage {
                // All others wait for the first, so it always has room.
                Stage::Wanted if place == 0 => return Some(from),
                Stage::Wanted => wanted = wanted.or(Some(from)),
                Stage::Asked(_) => open += 1,
                Stage::Arrived { bytes, .. } => unchecked_bytes += bytes,
                Stage::Checking(_) | Stage::Ready(_) => {}
            }
        }
        let new = self.unasked.clone().next().filter(|_| self.stretches.len() < MOST_STRETCHES);
        wanted.or(new).filter(|_| open < self.width && unchecked_bytes < MOST_UNCHECKED_BYTES)
    }

    /// Makes what is wanted from there on at most a stride long, and returns its end.
    fn cut_stretch(&mut self, from: u64) -> u64 {
        let wanted = |until| Stretch { until, stage: Stage::Wanted };
        let end = self.stretches.get(&from).map_or(self.unasked.end, |it| it.until);
        let until = end.min(from + self.stride);
        if from == self.unasked.start {
            self.unasked.start = until;
        } else if until < end {
            self.stretches.insert(until, wanted(end));
        }
        self.stretches.insert(from, wanted(until));
        until
    }
}

fn strike(strikes: &mut BTreeMap<Source, u8>, source: Source, more: u8) {
    let strikes = strikes.entry(source).or_default();
    *strikes = LAST_STRIKE.min(*strikes + more);
}
