//! Reading the book, and what it adopts: one source at a time, in the book's order.

use std::collections::VecDeque;
use std::io;

use headwater_format::{HeadId, TransferId};
use headwater_mutants::mutant;

use super::Reader;
use super::links::Step;
use super::preparing::Stage;
use crate::memory::{Intake, Position, Progress};
use crate::old::LATE_RANK;
use crate::*;

/// Other wallets' links are seen within this time, or at once when a payment needs to know.
const INTERVAL_MS: u64 = 500;
/// After a page that got nowhere.
const STUCK_PAUSE_MS: u64 = 50;

#[derive(Default)]
pub struct Reading {
    /// Each source but the first is adopted by the next link of the one before.
    pub stack: Vec<Frame>,
    asked: Asked,
    /// These are numbers of reads of the book: the last that was asked, the last that reached the end,
    /// and the first that is good enough for those who wait.
    reads: u64,
    read: u64,
    wanted: u64,
    due_ms: u64,
    not_before_ms: u64,
    pub is_far_behind: bool,
}

#[derive(Default, PartialEq, Eq)]
enum Asked {
    #[default]
    Nothing,
    Page,
    /// For a frame that is no more.
    Outdated,
}

pub struct Frame {
    pub source: Source,
    pub adoption: Option<Adoption>,
    /// It asks for history that was gone.
    pub is_retry: bool,
    pub is_done: bool,
    /// What the last question was after, and its number.
    pub asked_after: Position,
    pub read: u64,
    pub links: VecDeque<(TransferId, SavedLink)>,
    pub end: Option<Proven>,
    /// What the first of `links` adopts has been read.
    pub has_descended: bool,
}

/// A link that adopts.
#[derive(Clone, Copy)]
pub struct Adoption {
    pub by: Scope,
    pub link: TransferId,
    pub snapshot: u64,
    pub time_ms: u64,
    /// None if it cannot be read.
    pub note: Option<Note>,
}

impl Frame {
    pub fn new(source: Source, adoption: Option<Adoption>, is_retry: bool) -> Self {
        let (is_done, asked_after, read, links, end, has_descended) = Default::default();
        Self { source, adoption, is_retry, is_done, asked_after, read, links, end, has_descended }
    }
}

impl<R: Rows> Reader<R> {
    /// Has the book read to its end. Returns the number that [`Self::has_read_all`] needs.
    pub fn want_all_read(&mut self) -> u64 {
        self.reading.wanted = self.reading.reads + 1;
        self.reading.wanted
    }

    /// The same, unless a read is wanted or under way.
    pub(crate) fn want_read_soon(&mut self) {
        if self.is_idle() {
            self.want_all_read();
        }
    }

    pub fn has_read_all(&self, read: u64) -> bool {
        self.reading.read >= read
    }

    pub(crate) fn read_through(&self) -> u64 {
        self.book().and_then(|it| self.sources.get(it)).map_or(0, |it| it.through)
    }

    /// A saved snapshot, after which the wallet knows of no link.
    pub fn book_snapshot(&self) -> u64 {
        let progress = self.book().and_then(|it| self.sources.get(it));
        progress.map_or(0, |it| it.through.max(it.position.snapshot))
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.reading.stack.is_empty()
    }

    pub(super) fn reads_elsewhere(&self) -> bool {
        self.reading.stack.last().is_some_and(|it| Some(it.source) != self.book())
    }

    /// A link of the wallet's own shows as much as a read would.
    pub(crate) fn put_off_reading(&mut self) {
        self.reading.due_ms = self.now_ms + INTERVAL_MS;
    }

    pub(super) fn stop_reading(&mut self) {
        let reading = &mut self.reading;
        (reading.stack, reading.is_far_behind) = Default::default();
        if reading.asked == Asked::Page {
            reading.asked = Asked::Outdated;
        }
    }

    pub(crate) fn begin_reading(&mut self, source: Source, is_retry: bool) {
        self.push_frame(Frame::new(source, None, is_retry));
    }

    pub(super) fn push_frame(&mut self, frame: Frame) {
        let adopter = frame.adoption.map(|it| Source::Book(it.by)).or(self.book());
        let turn = adopter.and_then(|it| self.sources.get(it)).map_or(0, |it| it.turn);
        let is_new =
            !frame.is_retry && !self.is_adopted(frame.source) && !self.is_own_book(frame.source);
        let progress = self.sources.edit(frame.source);
        if is_new {
            progress.turn = turn;
        }
        self.reading.stack.push(frame);
    }

    pub(super) fn is_own_book(&self, source: Source) -> bool {
        matches!(source, Source::Book(it) if self.owns(it.account) && !mutant("wallet-orders-books-by-adoption"))
    }

    pub(crate) fn frame(&mut self) -> &mut Frame {
        self.reading.stack.last_mut().expect("a source is being read")
    }

    /// None if it needs a page first.
    pub(crate) fn next_link(&mut self) -> Option<(Scope, TransferId, SavedLink)> {
        while let Some(frame) =
            self.reading.stack.last().filter(|_| self.reading.asked != Asked::Page)
        {
            let has_moved = match frame.source {
                _ if frame.is_done => {
                    self.end_frame();
                    true
                }
                Source::Book(book) => match self.next_step(book) {
                    Step::NeedsPage => false,
                    Step::HasMoved => true,
                    Step::Takes(id, link) => return Some((book, id, link)),
                },
                Source::Memos(of) => self.end_memos_if_read(of),
                Source::Unknown(_) => {
                    self.give_up_source();
                    true
                }
            };
            if !has_moved {
                break;
            }
        }
        None
    }

    fn end_frame(&mut self) {
        let Frame { source, adoption, is_retry, read, end, .. } =
            self.reading.stack.pop().expect("a source is being read");
        self.reading.is_far_behind = false;
        if let Some(gaps) = self.preparation.unasked_gaps.as_mut().filter(|_| is_retry) {
            gaps.remove(&source);
        }
        if self.sources[source].is_unfinished && !is_retry {
            self.sources.edit(source).is_unfinished = false;
        }
        if let Some(adoption) = adoption {
            self.note_adoption(source, adoption);
        }
        if self.has_live_earmarks(source) || self.was_open(source).is_none() {
            self.stage = self.stage.min(Stage::Adopting);
        }
        if Some(source) != self.book() {
            self.preparation.has_news = true;
        } else if let Some((end, book)) = end.zip(self.memory.book) {
            self.reading.read = self.reading.read.max(read);
            self.put_off_reading();
            self.memory.payouts.note_end(end);
            self.preparation.has_news |=
                self.unproven_start_ms.take_if(|it| *it <= end.time_ms).is_some();
            self.note_record(book, end);
        }
    }

    pub(super) fn note_adoption(&mut self, source: Source, adoption: Adoption) {
        let Adoption { by, link, snapshot, time_ms, note } = adoption;
        let over_ms = source.scope().and_then(|it| it.over_ms());
        let over_ms = over_ms.filter(|_| !mutant("wallet-dates-a-head-by-its-adoption"));
        let time_ms = time_ms.min(over_ms.unwrap_or(u64::MAX));
        // Without this link the book would pay the old head's ids, so it counts for every journal.
        let is_founding = matches!(source, Source::Book(of) if of.is_of_ended_head(by.head))
            && Some(Source::Book(by)) == self.book()
            && !self.has_begun(by.account)
            && !mutant("wallet-disowns-its-date");
        let is_disowned = self.is_disowned(link) && !is_founding;
        let spot = self.sources[Source::Book(by)].spot.next(snapshot);
        let progress = self.sources.edit(source);
        progress.is_listed |= is_founding;
        let [_, last] = progress.adopted_by.entry(by).or_insert([link; 2]);
        *last = if is_disowned { *last } else { link };
        progress.adopted_ms =
            progress.adopted_ms.into_iter().chain((!is_disowned).then_some(time_ms)).min();
        let is_here = source.scope().is_some_and(|it| it.head == by.head);
        let through = if is_here { snapshot } else { u64::MAX };
        progress.adopted_through = progress.adopted_through.max(through);
        let is_unread = !is_here && progress.through == 0;
        let last = if let Some(Note::Book { last, .. }) = note { last } else { None };
        let intake = Intake { spot, through, last };
        progress.is_covered |=
            progress.is_all_in(&intake) || mutant("wallet-rests-on-an-early-adoption");
        progress.note_intake(by, intake);
        if let Some(Note::Memos { vouches, .. }) = note {
            let trusts = mutant("wallet-trusts-any-adopter");
            progress.note_vouches(link, if trusts { Vouches::ALL } else { vouches });
        }
        let (gone, adopted_ms, is_listed) =
            (progress.gone_until_ms, progress.adopted_ms, progress.is_listed);
        self.note_heir(adoption);
        if gone == Some(u64::MAX) || is_unread || (is_here && matches!(source, Source::Memos(_))) {
            self.set_gone(source, gone.map(|it| it.min(adopted_ms.unwrap_or(time_ms))));
        }
        match source {
            Source::Book(of) if of.head != by.head && !is_disowned => {
                self.date_head(of.head, time_ms)
            }
            Source::Book(_) => self.review_doubts(),
            _ => self.weigh_doubt(source),
        }
        if gone.is_some() && !is_listed && !is_disowned {
            self.notices.push(Notice::UnreadAdoption { link, snapshot });
        }
    }

    /// An adoption of its book shows that all the ids of that head had ended by then.
    fn date_head(&mut self, head: HeadId, time_ms: u64) {
        let is_undated =
            |it: &(Source, &Progress)| it.1.is_unfinished || it.1.gone_until_ms == Some(u64::MAX);
        let undated = self.sources.iter().filter(is_undated).map(|it| it.0);
        for source in
            undated.filter(|it| it.scope().is_some_and(|it| it.head == head)).collect::<Vec<_>>()
        {
            let progress = self.sources.edit(source);
            let adopted_ms = *progress.adopted_ms.get_or_insert(time_ms);
            progress.gone_until_ms =
                progress.gone_until_ms.map(|it| if it == u64::MAX { adopted_ms } else { it });
        }
        self.review_doubts();
    }

    pub(crate) fn ask_for_history(&mut self) {
        let reading = &self.reading;
        if reading.asked != Asked::Nothing || self.now_ms < reading.not_before_ms {
            return;
        }
        let is_due =
            reading.wanted > reading.read || (self.now_ms >= reading.due_ms && !self.has_ended());
        if let Some(book) =
            self.book().filter(|_| is_due && self.stage != Stage::Asking && self.is_idle())
        {
            self.reading.stack.push(Frame::new(book, None, false));
        }
        let question = match self.reading.stack.last().map(|it| it.source) {
            Some(Source::Book(book)) => {
                self.reading.reads += 1;
                self.frame().read = self.reading.reads;
                self.question_for_links(book)
            }
            Some(Source::Memos(of)) => self.question_for_spends(of),
            _ => return,
        };
        self.reading.asked = Asked::Page;
        self.questions.push(question);
    }

    /// The source that an answer is about, unless it is of no use now.
    pub(crate) fn end_question(&mut self) -> Option<Source> {
        let is_wanted = std::mem::take(&mut self.reading.asked) == Asked::Page;
        self.reading.stack.last().filter(|_| is_wanted).map(|it| it.source)
    }

    pub(crate) fn pause_reading(&mut self) {
        self.reading.not_before_ms = self.now_ms + STUCK_PAUSE_MS;
    }

    pub(crate) fn on_unreadable(&mut self) {
        if self.end_question().is_some() {
            self.give_up_source();
        }
    }

    /// Its ids may have ended at any time up to its adoption.
    fn give_up_source(&mut self) {
        let frame = self.frame();
        frame.is_done = true;
        let (source, is_retry) = (frame.source, frame.is_retry);
        let progress = self.sources.edit(source);
        let until_ms = Some(progress.adopted_ms.unwrap_or(u64::MAX));
        if !is_retry && progress.gone_until_ms < until_ms {
            progress.is_covered = false;
            self.set_gone(source, until_ms);
        }
    }

    /// Gives the ending back if a pending id can end by it. Else it is only kept.
    pub(crate) fn weigh_ending(
        &mut self,
        source: Source,
        key: IdHash,
        mut record: Record,
    ) -> io::Result<Option<Record>> {
        record.head = source.scope().map(|it| it.head).filter(|it| *it != self.head());
        let progress = self.sources.edit(source);
        progress.first_ending = progress.first_ending.into_iter().chain(record.snapshot).min();
        // Its writer may have been a thief, who knew of an earlier ending.
        record.doubted_until_ms = match record.origin {
            _ if record.is_paid() && mutant("wallet-believes-payments-after-a-gap") => None,
            Origin::Memo { .. } if record.head.is_some() && !self.is_inherited(&record) => {
                Some(u64::MAX)
            }
            Origin::Memo { rank, .. } => {
                (rank >= LATE_RANK || self.may_lack_sweep(source)).then_some(u64::MAX)
            }
            _ if self.knows_all() && !self.awaits_adoptions(source, &record) => {
                self.gone_until_ms()
            }
            _ => Some(u64::MAX),
        };
        self.look_for_second_payment(key, &record)?;
        // It may yet give way to one that is read later.
        if !self.knows_all() || self.may_yet_be_paid(key, &record) {
            let record = self.cache.add(key, record)?;
            self.follow_payout(&record);
            return Ok(None);
        }
        Ok(Some(record))
    }
}
