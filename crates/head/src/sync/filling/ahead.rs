//! Asks for the next few offers before their turn, so that the link is not idle while one is checked.
//!
//! Each such request is for as many rounds as should fit an offer. More are sent at once only while
//! that makes replies no slower, as the head's own messages would wait in the same queue.

use std::ops::Range;

use headwater_store::OFFER_BYTES;

use super::{fetch_of, is_overdue};
use crate::config::LinkId;
use crate::message::{Fetch, Found};
use crate::outbox::Outbox;
use crate::sync::sources::{Asked, Candidates, Chooser, Source};

/// With those that are no longer wanted. A peer takes over eight at once for an offence.
const MOST_REQUESTS: usize = 5;
const AIMED_BYTES: u64 = OFFER_BYTES as u64 * 2 / 3;

pub struct Request {
    pub asked: Asked,
    /// With how long it took.
    pub reply: Option<(Found, u64)>,
    /// Empty once it is no longer wanted.
    rounds: Range<u64>,
}

#[derive(Default)]
pub struct Ahead {
    requests: Vec<Request>,
    /// The rounds from this one on have been asked for. None while nothing is asked ahead.
    asked_from: Option<u64>,
    span: u64,
    /// How many may be under way beside the first.
    more: usize,
    quickest_us: Option<u64>,
    last_source: Option<Source>,
}

impl Ahead {
    pub fn is_on(&self) -> bool {
        self.asked_from.is_some()
    }

    /// These rounds have been taken in, with so many bytes.
    pub fn on_taken(&mut self, rounds: Range<u64>, bytes: u64) {
        // A few rounds that closed a gap say little about the next.
        if !self.is_on() || 2 * (rounds.end - rounds.start) >= self.span || bytes >= AIMED_BYTES {
            self.span = ((rounds.end - rounds.start) * AIMED_BYTES).div_ceil(bytes);
        }
        self.asked_from.get_or_insert(rounds.start);
    }

    pub fn stop(&mut self) {
        self.requests.retain(|it| it.reply.is_none());
        self.requests.iter_mut().for_each(|it| it.rounds = 0..0);
        (self.asked_from, self.more, self.quickest_us) = (None, 0, None);
    }

    /// For the rounds from `first` on. `awaits_one` says that the offer in turn has yet to come.
    pub fn ask(
        &mut self,
        first: u64,
        awaits_one: bool,
        chooser: &mut Chooser,
        candidates: Candidates,
        out: &mut Outbox,
    ) {
        self.requests.retain(|it| {
            !(it.rounds.is_empty() && (it.asked.is_lost(candidates) || is_overdue(&it.asked, out)))
        });
        let in_turn = chooser.current();
        while let Some(end) = self.asked_from.filter(|end| *end > first)
            && self.requests.len() < MOST_REQUESTS
            && self.requests.iter().filter(|it| it.reply.is_none()).count()
                + usize::from(awaits_one)
                <= self.more
        {
            let rounds = end.saturating_sub(self.span).max(first)..end;
            chooser.give_turn(self.last_source.unwrap_or(in_turn));
            self.last_source = chooser.choose(candidates, |it| !candidates.is_called(it));
            let Some(asked) =
                self.last_source.and_then(|it| candidates.ask(it, fetch_of(&rounds), out))
            else {
                break;
            };
            self.asked_from = Some(rounds.start);
            self.requests.push(Request { asked, reply: None, rounds });
        }
        chooser.give_turn(in_turn);
    }

    /// The request for the newest of the `wanted` rounds, or else the rounds to ask for now.
    pub fn take(&mut self, wanted: Range<u64>) -> Result<Request, Range<u64>> {
        let next = self.requests.iter().enumerate().find(|it| !it.1.rounds.is_empty());
        match next.map(|(at, it)| (at, it.rounds.end)) {
            Some((at, end)) if end == wanted.end => Ok(self.requests.remove(at)),
            Some((_, end)) if wanted.contains(&end) => Err(end..wanted.end),
            _ => {
                self.stop();
                Err(wanted)
            }
        }
    }

    pub fn on_fetched(&mut self, link: LinkId, fetch: Fetch, found: Found, out: &Outbox) {
        let is_for = |it: &&mut Request| it.reply.is_none() && it.asked.is_answered_by(link, fetch);
        if let Some(request) = self.requests.iter_mut().find(is_for) {
            request.reply = Some((found, out.now_us() - request.asked.at_us));
            self.requests.retain(|it| it.reply.is_none() || !it.rounds.is_empty());
        }
    }

    pub fn note_reply_time(&mut self, reply_us: u64) {
        let quickest_us = *self
            .quickest_us
            .insert(reply_us.min(self.quickest_us.map_or(reply_us, |it| it + it / 64)));
        if 2 * reply_us <= 3 * quickest_us {
            self.more = MOST_REQUESTS.min(self.more + 1);
        } else if reply_us > 2 * quickest_us {
            self.more = self.more.saturating_sub(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::tests::two_members;
    use crate::config::{Identity, Now};
    use crate::sync::Mate;

    #[test]
    fn requests_tile_the_hole_and_stay_few_also_if_none_is_answered() {
        let identity = &Identity::new(&two_members().0);
        let mates = &[Mate { link: Some(1), rank: 0 }];
        let candidates = Candidates { identity, links: None, paths: None, mates, leavers: &[] };
        let (mut ahead, mut chooser) = (Ahead::default(), Chooser::new(identity));
        let mut count_sent = |ahead: &mut Ahead| {
            let mut out = Outbox::new(Now::default());
            ahead.ask(1, false, &mut chooser, candidates, &mut out);
            out.take_effects().len()
        };
        assert_eq!(count_sent(&mut ahead), 0);
        ahead.on_taken(900..910, AIMED_BYTES);
        [100, 110, 120, 300].into_iter().for_each(|reply_us| ahead.note_reply_time(reply_us));
        assert_eq!(count_sent(&mut ahead), 3);
        let mut take = |end| ahead.take(1..end).map(|request| request.rounds);
        assert_eq!([take(900), take(893), take(890)], [Ok(890..900), Err(890..893), Ok(880..890)]);
        let mut unanswered = 1;
        for _ in 0..20 {
            ahead.stop();
            ahead.on_taken(700..710, AIMED_BYTES);
            (0..9).for_each(|_| ahead.note_reply_time(100));
            unanswered += count_sent(&mut ahead);
        }
        assert_eq!(unanswered, MOST_REQUESTS);
    }
}
