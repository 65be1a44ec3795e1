//! Reading a book: the links must form a chain, and a break in it is history that is gone.

use std::io;

use headwater_format::{Body, Link, TransferId};
use headwater_mutants::mutant;
use smallvec::SmallVec;

use super::Reader;
use super::preparing::Stage;
use super::reading::{Adoption, Frame};
use super::rivals::DISOWNED_TURN;
use crate::memory::{Position, Spot};
use crate::*;

pub enum Step {
    NeedsPage,
    HasMoved,
    /// This link is the book's next, and all that it adopts has been read.
    Takes(TransferId, SavedLink),
}

/// The ids that a link ends.
pub type Ended = SmallVec<[(IdHash, Record); 1]>;

impl<R: Rows> Reader<R> {
    pub(super) fn question_for_links(&mut self, book: Scope) -> Question {
        let is_retry = self.frame().is_retry;
        let progress = &self.sources[Source::Book(book)];
        let after = progress.whole.filter(|_| is_retry).map_or(progress.position, |it| it.0);
        // An archive need not reach back further than the journal has read.
        let is_archived = book.head != self.head() && after == progress.position;
        let snapshot = after.snapshot.max(if is_archived { progress.through + 1 } else { 0 });
        self.frame().asked_after = after;
        Question::Links { book, after: after.last, snapshot }
    }

    pub(crate) fn on_links(&mut self, Links { gone_until_ms, kept_from, links, end }: Links) {
        let Some(source @ Source::Book(book)) = self.end_question() else { return };
        let mut links: Vec<_> = links.into_iter().map(|it| (it.body.id(), it)).collect();
        let after = self.frame().asked_after;
        // No end is believed that lies before a snapshot which the wallet knows to be saved.
        let seen =
            self.record_snapshot(book.account).filter(|_| !mutant("wallet-takes-an-old-end"));
        let floor = seen
            .max(self.last_due_of(source))
            .max(self.settled().filter(|_| !mutant("wallet-ends-on-any-record")))
            .filter(|_| book.head == self.head());
        let end = end.filter(|it| it.snapshot >= after.snapshot.max(floor.unwrap_or(0)));
        if links.is_empty() && end.is_none() {
            return self.pause_reading();
        }
        let is_broken = match links.first() {
            Some((_, first)) => !first.body.follows(book.head, after.last),
            // An archive has no record that would show whether the links that it lacks were any.
            None if book.head != self.head() && gone_until_ms.is_some() => {
                !mutant("wallet-takes-an-archive-for-whole")
            }
            None => end.is_some_and(|it| it.record.last != after.last),
        };
        let gap = gone_until_ms.filter(|_| is_broken);
        let goes_back = links.first().is_some_and(|it| it.1.snapshot < after.snapshot);
        let is_false = (is_broken && gap.is_none()) || goes_back || !is_chain(book, &links, end);
        if is_false && !mutant("wallet-takes-any-links") {
            self.notices.push(Notice::FalseLinks);
            return self.pause_reading();
        }
        let first_kept = links.first().map(|it| it.1.snapshot).or(end.map(|it| it.snapshot + 1));
        let has_no_more = self.frame().is_retry && !self.go_back_to_gap(source, gap, first_kept);
        if let Some(shown_from) = first_kept.filter(|_| gap.is_some()) {
            self.note_unread_rounds(book, kept_from, shown_from);
        }
        if has_no_more {
            self.frame().is_done = true;
            return;
        }
        self.frame().is_retry = false;
        let position = self.sources[source].position;
        if position.last != after.last {
            // Meanwhile, the wallet's own links have been answered.
            let passed = links.iter().position(|it| it.0 == position.last);
            links.drain(..passed.map_or(links.len(), |at| at + 1));
        } else {
            if let Some(until_ms) = gap.filter(|_| !lacks_only_empty_link(book, &links, end)) {
                self.note_gap(source, until_ms, first_kept);
                self.note_gap_in_list(book, position.snapshot, first_kept.unwrap_or(0));
            } else if self.sources[source].whole.is_none() {
                // An archive may have turned up.
                self.set_gone(source, None);
            }
            if let Some(end) = end.filter(|_| gap.is_some() && links.is_empty()) {
                let position = Position { last: end.record.last, snapshot: end.snapshot };
                self.sources.edit(source).move_to(position);
            }
        }
        self.counts.old_pages += u64::from(end.is_none() && !links.is_empty());
        let frame = self.frame();
        (frame.links, frame.end) = (links.into(), end);
    }

    /// The snapshot through which a book that is being read beside the wallet's own must be shown. A
    /// liar could otherwise prove it empty, as of a time before its first link.
    fn last_due_of(&self, source: Source) -> Option<u64> {
        let adoptions = self.reading.stack.iter().filter_map(|it| it.adoption);
        let adopted = adoptions.filter(|it| it.by.head == self.head()).map(|it| it.snapshot);
        let last = adopted.chain([self.book_snapshot(), self.sources[source].position.snapshot]);
        last.max().filter(|_| {
            Some(source) != self.book() && !mutant("wallet-takes-an-end-from-before-an-adoption")
        })
    }

    /// False if no more is there than before.
    fn go_back_to_gap(
        &mut self,
        source: Source,
        gap: Option<u64>,
        first_kept: Option<u64>,
    ) -> bool {
        let progress = self.sources.edit(source);
        // Many headers can have one time.
        let has_more = gap < progress.gone_until_ms
            || (first_kept < progress.first_kept && !mutant("wallet-compares-gaps-by-time"));
        let Some((position, turn)) = progress.whole.take_if(|_| has_more) else {
            return progress.whole.is_none();
        };
        (progress.position, progress.turn, progress.is_read) = (position, turn, false);
        (progress.through, progress.is_unfinished) = (position.snapshot.saturating_sub(1), true);
        progress.spot = progress.spot.start();
        self.memory.reopen();
        self.note_break_in(source);
        let head = self.head();
        self.memory.gaps.retain(|gap| source != Source::Book(Scope { head, account: gap.book }));
        self.set_gone(source, None);
        true
    }

    fn note_gap(&mut self, source: Source, until_ms: u64, first_kept: Option<u64>) {
        if Some(source) == self.book() {
            self.has_missed_links = true;
        }
        self.note_break_in(source);
        let progress = self.sources.edit(source);
        // What was given up as unreadable has no other gap.
        let known = progress.gone_until_ms.filter(|_| progress.whole.is_some());
        if progress.whole.is_none() {
            (progress.whole, progress.first_kept) =
                (Some((progress.position, progress.turn)), first_kept);
        }
        self.set_gone(source, known.max(Some(until_ms)));
    }

    fn note_break_in(&mut self, source: Source) {
        if source.scope().is_some_and(|it| it.head == self.head()) {
            self.note_break();
        }
    }

    pub(super) fn next_step(&mut self, book: Scope) -> Step {
        let (source, is_elsewhere) = (Source::Book(book), book.head != self.head());
        let progress = &self.sources[source];
        let is_own = progress.is_listed || Some(source) == self.book();
        let frame = self.reading.stack.last_mut().expect("a source is being read");
        // A thief could otherwise adopt a book of its own, and go on ending ids there with no key of ours.
        let through = match frame.adoption {
            Some(it) if it.by.head == book.head => it.snapshot,
            None if !is_own => progress.adopted_through,
            _ => u64::MAX,
        };
        let is_past = frame.links.front().is_some_and(|it| it.1.snapshot > through)
            && !mutant("wallet-adopts-later-links");
        let is_goal = |it: Adoption| {
            it.note == Some(Note::Book { of: book, last: Some(progress.position.last) })
        };
        if !frame.is_retry && (progress.is_read || is_past || frame.adoption.is_some_and(is_goal)) {
            frame.is_done = true;
        } else if let Some((id, link)) = frame.links.front() {
            // A book of a head that has settled cannot speak for this one.
            let looks_ahead = |it: Source| {
                is_elsewhere && it.scope().is_some_and(|of| of.head == self.memory.head)
            };
            let adopted =
                adopted_by(book, *id, link).filter(|it| !frame.has_descended && !looks_ahead(it.0));
            frame.has_descended = adopted.is_some();
            match adopted {
                Some((adopted, adoption)) => self.descend(adopted, adoption),
                None => {
                    let (id, link) = frame.links.pop_front().expect("it is there");
                    return Step::Takes(id, link);
                }
            }
        } else if let Some(end) = frame.end {
            frame.is_done = true;
            let progress = self.sources.edit(source);
            (progress.through, progress.is_read) =
                (progress.through.max(end.snapshot), is_elsewhere);
        } else {
            return Step::NeedsPage;
        }
        Step::HasMoved
    }

    fn descend(&mut self, source: Source, adoption: Adoption) {
        // A book that is being read adopts only what came before.
        let is_circle =
            self.reading.stack.iter().any(|it| it.source == source) || Some(source) == self.book();
        match is_circle {
            _ if mutant("wallet-ignores-adoptions") => {}
            true if mutant("wallet-skips-a-circle") => {}
            // The adopter's wallet may have rested on it.
            true => self.note_adoption(source, adoption),
            false => self.push_frame(Frame::new(source, Some(adoption), false)),
        }
    }

    /// All that a link which ends no id, and binds no account, does to its book.
    pub(crate) fn pass(&mut self, source: Source, id: TransferId, snapshot: u64) -> Spot {
        self.sources.edit(source).pass(Position { last: id, snapshot })
    }

    pub(crate) fn read_link(
        &mut self,
        source: Source,
        id: TransferId,
        body: &Body,
        snapshot: u64,
        withdrawal: Option<u64>,
    ) -> io::Result<Ended> {
        let (link, is_own) =
            (body.link().expect("the chain is checked"), Some(source) == self.book());
        let spot = self.pass(source, id, snapshot);
        if is_own && self.stage < Stage::Ready && self.owns(link.from) {
            self.preparation.bound.extend([link.book, link.from.account()]);
        }
        let (keys, ending): (SmallVec<[_; 1]>, _) = match Note::read(&link.note) {
            Some(Note::Paid(key)) => ([key].into(), Ending::Saved(id)),
            Some(Note::List) => {
                (Note::listed(&link.note).unwrap_or_default().into(), Ending::Saved(id))
            }
            Some(Note::Unpaid(key, why)) => ([key].into(), Ending::Unpaid(why)),
            note => {
                note.into_iter().for_each(|it| self.note_fact(source, it));
                return Ok(Ended::new());
            }
        };
        if let Some(name) = body.valid_until.filter(|_| ending == Ending::Unpaid(Unpaid::TooLittle))
        {
            self.cache.set_failed_batch(keys[0], name)?;
        }
        // The wallet's own books go by time. A thief's must not, or it could overturn an ending.
        let is_own = is_own || self.is_own_book(source);
        let is_timed = is_own && source.scope().is_some_and(|it| it.head == self.head());
        let progress = self.sources.edit(source);
        let turn = if is_timed { snapshot } else { progress.turn };
        // Ids are stopped before their memos are adopted.
        if ending != Ending::Unpaid(Unpaid::Stopped) {
            progress.turn = turn;
        }
        // Any other ending of its id then comes first.
        let turn = if self.is_disowned(id) { DISOWNED_TURN } else { turn };
        let is_list = body.view().makes_list();
        let count = if mutant("wallet-reads-one-of-a-list") { 1 } else { keys.len() };
        let mut ended = Ended::new();
        for (at, key) in keys.into_iter().enumerate().take(count) {
            let mut record = Record::new(ending, Some(snapshot), Origin::Link { turn, is_own });
            record.spot = spot;
            if record.is_paid() {
                record.order = Order::done_by(body, at);
                record.withdrawal = withdrawal.filter(|_| record.is_withdrawn());
                record.place = (is_list && record.is_withdrawn()).then_some(at as u8);
            }
            ended.push((key, record));
        }
        Ok(ended)
    }
}

/// Whether all that comes before these is the link that `rekey --book` makes, which ends no id.
fn lacks_only_empty_link(
    book: Scope,
    links: &[(TransferId, SavedLink)],
    end: Option<Proven>,
) -> bool {
    let empty = Link::empty_first(book.head, book.account).id();
    let follows_it = match links.first() {
        Some((_, first)) => first.body.follows(book.head, empty),
        None => end.is_some_and(|it| it.record.last == empty),
    };
    follows_it && !mutant("wallet-misses-an-empty-link")
}

/// Whether they are all this book's, each follows the one before, and the last is that of `end`.
fn is_chain(book: Scope, links: &[(TransferId, SavedLink)], end: Option<Proven>) -> bool {
    links.iter().all(|(_, it)| it.body.link().is_some_and(|it| it.book == book.account))
        && links.windows(2).all(|pair| pair[1].1.body.follows(book.head, pair[0].0))
        && end.zip(links.last()).is_none_or(|(end, last)| end.record.last == last.0)
}

fn adopted_by(by: Scope, id: TransferId, link: &SavedLink) -> Option<(Source, Adoption)> {
    let bytes = &link.body.link()?.note;
    let note = Note::read(bytes);
    let source = match note {
        Some(note) if note.names_no_account() => return None,
        Some(Note::Book { of, .. }) => Source::Book(of),
        Some(Note::Memos { of, .. }) => Source::Memos(of),
        None if !bytes.is_empty() => Source::Unknown(id),
        _ => return None,
    };
    Some((source, Adoption { by, link: id, snapshot: link.snapshot, time_ms: link.time_ms, note }))
}
