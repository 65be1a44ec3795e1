//! Taking in what the reader finds, where that bears on the payer: links, endings and records.

use std::io;

use headwater_format::{Asset, Body, TransferId};
use headwater_mutants::mutant;

use super::Engine;
use super::payer::suspicions::pocket_split_by;
use super::reader::preparing::Stage;
use crate::*;

impl<R: Rows> Engine<R> {
    fn take_link(&mut self, book: Scope, id: TransferId, link: SavedLink) -> io::Result<()> {
        let source = Source::Book(book);
        if Some(source) == self.reader.book() {
            match self.payer.flights.count_through(id) {
                Some(count) => {
                    return self.land_through(count, link.snapshot, link.first_withdrawal);
                }
                None => self.on_other_link(id, &link),
            }
        }
        let progress = self.reader.sources.edit(source);
        progress.time_ms = progress.time_ms.max(link.time_ms);
        self.append(source, id, &link.body, link.snapshot, link.first_withdrawal)
    }

    /// Another wallet has signed it, or this one did before a surprise.
    fn on_other_link(&mut self, id: TransferId, SavedLink { body, snapshot, .. }: &SavedLink) {
        let link = body.link().expect("the chain is checked");
        let is_ordered = match Note::read(&link.note) {
            Some(Note::Paid(key)) => self.payer.open.get(&key).is_some_and(|open| {
                let order = open.task.order.as_ref();
                order.is_none_or(|it| body.outputs.first() == Some(&it.output))
            }),
            Some(Note::Unpaid(key, _)) => self.payer.open.contains_key(&key),
            Some(Note::List) => {
                Note::listed(&link.note).iter().flatten().all(|it| self.payer.open.contains_key(it))
            }
            _ if !body.outputs.is_empty() => pocket_split_by(body).is_some(),
            note => link.note.is_empty() || matches!(note, Some(Note::Nonce(_))),
        };
        let is_told = matches!(self.payer.effects.notices.last(), Some(Notice::OtherWriter { .. }));
        if !is_ordered && !is_told && self.reader.stage == Stage::Ready && !self.reader.stands_by {
            self.payer.counts.conflicts += 1;
            self.payer.effects.notices.push(Notice::OtherWriter { snapshot: *snapshot });
        }
        self.blame_link(id, body);
        self.drop_flights();
        for asset in body.outputs.iter().map(|it| it.asset).chain([Asset::COIN]) {
            self.payer.forget_purse(Pocket { address: link.from, asset });
        }
    }

    /// The link is saved, and is the next of its book.
    pub(super) fn append(
        &mut self,
        source: Source,
        id: TransferId,
        body: &Body,
        snapshot: u64,
        withdrawal: Option<u64>,
    ) -> io::Result<()> {
        let ended = self.reader.read_link(source, id, body, snapshot, withdrawal)?;
        ended.into_iter().try_for_each(|(key, record)| self.note_ending(source, key, record))
    }

    pub(super) fn on_spends(&mut self, page: Spends) -> io::Result<()> {
        let Some(source @ Source::Memos(of)) = self.reader.end_question() else { return Ok(()) };
        if page.ends_memos && of.head == self.reader.head() {
            self.reader.note_links_from(page.through + 1);
        }
        if self.reader.frame().is_retry {
            let known = &self.reader.sources[source];
            let has_no_more = match known.gone_until_ms {
                None if self.reader.may_lack_sweep(source) => {
                    page.gone_until_ms.is_some() && page.through >= known.memos.gone_through
                }
                Some(until_ms) if page.gone_until_ms == Some(until_ms) => {
                    page.through >= known.memos.gone_through
                        || mutant("wallet-compares-gaps-by-time")
                }
                until_ms => page.gone_until_ms >= until_ms,
            };
            if has_no_more {
                self.reader.frame().is_done = true;
                return Ok(());
            }
            self.reader.frame().is_retry = false;
            self.reader.rewind_memos(source);
        }
        if page.is_far_behind && !self.reader.reading.is_far_behind {
            self.payer.effects.notices.push(Notice::LongRead(of.account));
        }
        self.reader.reading.is_far_behind = page.is_far_behind;
        let (before, can_check) = (self.reader.sources[source].through, self.reader.can_check(of));
        let progress = self.reader.sources.edit(source);
        progress.memos.is_unchecked |= can_check;
        if !progress.memos.has_spent {
            progress.memos.swept_in.extend(&page.swept_in);
        }
        if before == 0 && page.through > 0 && page.gone_until_ms.is_none() {
            progress.memos.held = None;
        }
        if let Some(until_ms) = page.gone_until_ms.filter(|_| page.through > before) {
            self.reader.skip_memos(of, page.through, until_ms);
        }
        for spend in page.spends.iter().filter(|it| it.snapshot > before) {
            let progress = self.reader.sources.edit(source);
            let mut ended = progress.memos.read(of.account, spend, progress.turn);
            // A payment of the wallet's own came before any link, however late it is adopted.
            for (_, record) in ended.iter_mut().filter(|_| progress.is_listed) {
                if let Origin::Memo { turn, rank: 0 } = &mut record.origin {
                    *turn = 0;
                }
            }
            if ended.is_empty() {
                ended.extend(self.reader.hearsay_payment(of, spend)?);
            }
            let spot = self.reader.sources[source].spot.next(spend.snapshot);
            for (key, record) in ended {
                self.note_ending(source, key, Record { spot, ..record })?;
            }
            self.reader.note_held_entries(of, spend);
        }
        self.reader.sources.edit(source).through = before.max(page.through);
        if page.is_last && self.reader.is_past_memos(of, page.through) {
            self.reader.end_memos(of);
        } else if page.through > before {
            self.reader.counts.old_pages += 1;
        } else {
            self.reader.pause_reading();
        }
        Ok(())
    }

    /// Goes as far as it can with no question.
    pub(super) fn read_on(&mut self) -> io::Result<()> {
        loop {
            let next = self.reader.next_link();
            self.heed_reader();
            let Some((book, id, link)) = next else { return Ok(()) };
            self.take_link(book, id, link)?;
        }
    }

    /// The book, or something that it adopts, shows this ending.
    fn note_ending(&mut self, source: Source, key: IdHash, record: Record) -> io::Result<()> {
        self.payer.tokens.note_id(key);
        self.reader
            .weigh_ending(source, key, record)?
            .map_or(Ok(()), |record| self.end(key, record))
    }

    pub(super) fn orders_await_rounds(&mut self) -> bool {
        self.reader.has_unread_rounds() && {
            let dates = Vec::from_iter(self.payer.open.values().map(|it| it.task.created_at_ms));
            dates.into_iter().filter(|it| self.reader.awaits_rounds(*it)).count() > 0
        }
    }
}
