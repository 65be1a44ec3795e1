//! Which rounds the log holds, and in which segments.
//!
//! Each segment opens with a copy of this and of the sticky facts, so a start reads only the newest.

use std::{io, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Hash, HeadId};

use crate::files::SegmentId;
use crate::frame::{Frame, Kind};
use crate::{Summary, Vouched};

/// What release 0.7 guessed about its chunks, from whether its folder looked like a copy.
type Guesses = (Vec<Hash>, bool);

/// The first frame of a segment.
pub struct Opening {
    pub version: u32,
    pub head: HeadId,
    pub facts: Summary,
    pub logged: Spans,
    /// The file that has the skipped transfers in place of `facts`.
    pub carried: Option<SegmentId>,
}

impl BorshSerialize for Opening {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.version, self.head, &self.facts, &self.logged).serialize(writer)?;
        let Summary { group, least_to_publish, skipped, marks, close_reason, .. } = &self.facts;
        (group, least_to_publish, skipped, marks, close_reason).serialize(writer)?;
        (self.facts.postponed, Vouched::default(), &self.facts.stall).serialize(writer)?;
        (&self.facts.retirements, self.carried).serialize(writer)?;
        (&self.facts.closers, &self.facts.settled).serialize(writer)?;
        let Summary { word_ms, pending_after, successions, refusable, pending_at, .. } =
            &self.facts;
        let staying = Some(&self.facts.staying).filter(|it| **it != Default::default());
        let has_stays = self.facts.life.is_some() || staying.is_some() || self.facts.is_left_out;
        // An opening that ends here has their defaults.
        if (*word_ms, pending_after, successions, refusable) == (0, &None, &None, &None)
            && pending_at.is_empty()
            && self.facts.amending.is_none()
            && self.facts.chosen.is_none()
            && !has_stays
        {
            return Ok(());
        }
        (word_ms, pending_after, successions, Guesses::default(), pending_at, refusable)
            .serialize(writer)?;
        match (&self.facts.amending, &self.facts.chosen) {
            newest if has_stays => {
                (newest, &self.facts.life, staying).serialize(writer)?;
                // A node that 0.10.0 has led into a new life can still fall back on that release.
                if self.facts.is_left_out { true.serialize(writer) } else { Ok(()) }
            }
            (None, None) => Ok(()),
            newest => newest.serialize(writer),
        }
    }
}

impl BorshDeserialize for Opening {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (version, head, facts, logged) = BorshDeserialize::deserialize_reader(reader)?;
        let mut rest = Vec::new();
        reader.read_to_end(&mut rest)?;
        let rest = &mut &rest[..];
        let (group, least_to_publish) = added_later(rest)?;
        let (skipped, marks) = (added_later(rest)?, added_later(rest)?);
        let close_reason = added_later(rest)?;
        let facts = Summary { group, least_to_publish, skipped, marks, close_reason, ..facts };
        let (postponed, _, stall): (_, Vouched, _) = added_later(rest)?;
        let facts = Summary { postponed, stall, retirements: added_later(rest)?, ..facts };
        let (carried, (closers, settled)) = (added_later(rest)?, added_later(rest)?);
        let ((word_ms, pending_after), successions) = (added_later(rest)?, added_later(rest)?);
        let facts = Summary { closers, settled, word_ms, pending_after, successions, ..facts };
        let _: Guesses = (added_later(rest)?, added_later(rest)?);
        let facts = Summary { pending_at: added_later(rest)?, ..facts };
        let facts = Summary { refusable: added_later(rest)?, ..facts };
        let facts = Summary { amending: added_later(rest)?, ..facts };
        let facts = Summary { chosen: added_later(rest)?, ..facts };
        let (life, staying): (_, Option<_>) = added_later(rest)?;
        let (staying, is_left_out) = (staying.unwrap_or_default(), added_later(rest)?);
        let facts = Summary { life, staying, is_left_out, ..facts };
        match rest.is_empty() {
            true => Ok(Self { version, head, facts, logged, carried }),
            false => Err(crate::damaged("it has facts that this release does not know")),
        }
    }
}

/// What an earlier release wrote ends before it.
pub(crate) fn added_later<T: BorshDeserialize + Default>(rest: &mut &[u8]) -> io::Result<T> {
    if rest.is_empty() { Ok(T::default()) } else { T::deserialize(rest) }
}

/// The part of one segment that counts. Its rounds are consecutive: replacing a round or rebasing
/// starts a new segment.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Span {
    pub id: SegmentId,
    pub bytes: Range<u32>,
    pub rounds: Range<u64>,
    pub certificates: Range<u64>,
}

impl Span {
    pub fn numbers(&self, kind: Kind) -> &Range<u64> {
        if kind == Kind::Round { &self.rounds } else { &self.certificates }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Spans {
    /// Without gaps. A span may reach below this, and that part no longer counts.
    pub rounds: Range<u64>,
    /// The highest certified round since the last rebase, or 0.
    pub certified: u64,
    /// Oldest first.
    pub spans: Vec<Span>,
}

impl Spans {
    pub fn starting_at(first: u64) -> Self {
        Self { rounds: first..first, certified: 0, spans: Vec::new() }
    }

    /// The one meaning of a frame, for a running log and for recovery alike.
    pub fn apply(&mut self, id: SegmentId, frame: &Frame) {
        let (number, next) = (frame.number, frame.number.saturating_add(1));
        match frame.kind {
            Kind::Rebase => *self = Self::starting_at(next),
            Kind::Round => self.drop_from(number),
            Kind::Rewind => self.drop_from(next),
            _ => {}
        }
        if self.spans.last().is_none_or(|last| last.id != id) {
            self.spans.retain(|span| !span.rounds.is_empty() || !span.certificates.is_empty());
            let bytes = frame.offset..frame.offset;
            self.spans.push(Span { id, bytes, rounds: 0..0, certificates: 0..0 });
        }
        let Some(span) = self.spans.last_mut() else { return };
        span.bytes.end = frame.end;
        let extend = |range: &mut Range<u64>| {
            *range = if range.is_empty() { number } else { range.start }..next;
        };
        match frame.kind {
            Kind::Round => {
                extend(&mut span.rounds);
                self.rounds.end = next;
            }
            Kind::Certified => {
                extend(&mut span.certificates);
                self.certified = number;
            }
            _ => {}
        }
    }

    fn drop_from(&mut self, first: u64) {
        if first < self.rounds.end {
            for Span { rounds, certificates, .. } in &mut self.spans {
                (rounds.end, certificates.end) =
                    (rounds.end.min(first), certificates.end.min(first));
            }
            self.certified = self.certified.min(first.saturating_sub(1));
            self.rounds = self.rounds.start.min(first)..first;
        }
    }

    /// A round that is only signed may yet be replaced, whatever its number.
    pub fn certified_rounds(&self) -> Range<u64> {
        self.rounds.start..(self.certified + 1).clamp(self.rounds.start, self.rounds.end)
    }

    /// Makes the log start at `first`, or as near as it reaches.
    pub fn forget_below(&mut self, first: u64) {
        self.rounds.start = first.clamp(self.rounds.start, self.rounds.end);
    }

    /// Drops the oldest `count` spans, and every round that they hold or certify.
    pub fn drop_spans(&mut self, count: usize) {
        let dropped = self.spans.drain(..count);
        let first = dropped.map(|span| span.rounds.end.max(span.certificates.end)).max();
        self.forget_below(first.unwrap_or(0));
    }

    /// The span with that round, or with its certificate.
    pub fn span_of(&self, kind: Kind, number: u64) -> Option<&Span> {
        let mut spans = self.spans.iter().rev().filter(|_| self.rounds.contains(&number));
        spans.find(|span| span.numbers(kind).contains(&number))
    }
}
