//! The steps from a start, or from a change, until the wallet pays.

use std::io;
use std::sync::Arc;

use headwater_format::{Address, Manifest, SecretKey};
use headwater_mutants::mutant;

use super::Engine;
use super::reader::preparing::{Preparation, Stage};
use crate::*;

impl<R: Rows> Engine<R> {
    /// For one of the wallet's accounts, as after a `Rekey`.
    pub fn set_key(&mut self, account: Address, key: Arc<SecretKey>) {
        self.reader.replace_key(account, key);
        self.heed_reader();
    }

    /// For a service, before its first poll. The time is by the wallet's own clock.
    pub fn note_start(&mut self, wall_ms: u64) {
        self.reader.note_start(wall_ms);
    }

    /// For a service that is about to ask the main ledger. It takes no new id until it gets
    /// [`Event::PayoutNews`], as one that came after the firm's payout could never end.
    pub fn await_ledger(&mut self) {
        self.reader.awaits_ledger = true;
    }

    /// With the manifest that the wallet goes by. A stay drops the entries of other owners than the stayers.
    pub fn follow_stays(&mut self, manifest: &Manifest) {
        if self.reader.stays.follow(manifest) {
            self.reader.has_missed_links = true;
            self.prepare_again();
        }
    }

    pub(super) fn set_standing_by(&mut self, stands_by: bool) {
        if std::mem::replace(&mut self.reader.stands_by, stands_by) != stands_by {
            self.payer.callers.forget_partners_word();
            self.prepare_again();
        }
    }

    pub(super) fn prepare_again(&mut self) {
        self.reader.begin_again();
        self.heed_reader();
    }

    /// Call it after each of the reader's steps, before anything is signed or lands.
    pub(super) fn heed_reader(&mut self) {
        self.payer.clock.note(self.reader.records_time_ms);
        if std::mem::take(&mut self.reader.has_begun_again) {
            self.drop_flights();
        }
        if std::mem::take(&mut self.reader.has_missed_links) {
            self.forget_purses();
        }
    }

    pub(super) fn prepare(&mut self) -> io::Result<()> {
        if self.reader.stage == Stage::Asking
            && self.reader.status.is_some()
            && self.reader.accounts.has_all_records()
        {
            self.reader.choose_book();
            self.reader.stage = Stage::ReadingBook(self.reader.want_all_read());
        }
        if matches!(self.reader.stage, Stage::ReadingBook(read) if self.reader.has_read_all(read)) {
            self.reader.list_books();
            self.reader.stage = Stage::ReadingListed;
        }
        if self.reader.stage == Stage::ReadingListed && self.reader.accounts.has_all_records() {
            self.read_listed()?;
        }
        if self.reader.stage == Stage::Adopting
            && self.reader.has_caught_up()
            && self.adopt_all()?
        {
            (self.reader.stage, self.reader.preparation.has_news) = (Stage::Ready, true);
            let Preparation { bar, told, .. } = &mut self.reader.preparation;
            let is_news = std::mem::replace(told, *bar) != *bar;
            let notice =
                bar.map_or(Some(Notice::CaughtUp), |it| is_news.then_some(Notice::Barred(it)));
            self.payer.effects.notices.extend(notice);
        }
        if self.reader.stage == Stage::Ready
            && self.reader.has_caught_up()
            && self.reader.preparation.has_news
        {
            self.reader.preparation.has_news = false;
            self.reader.preparation.earmarked = self.reader.earmarked_ids();
            self.reader.tell_doubts();
            self.reader.note_whole();
            self.payer.tokens.check_all();
            self.take_up_tasks()?;
            // Another wallet may have adopted what this one does not list.
            let bar = self.reader.preparation.bar;
            let is_of_memos =
                matches!(bar, Some(Bar::Moved(_) | Bar::UnlistedFormer(..) | Bar::Served(..)));
            if is_of_memos && self.reader.bar_in_memos() != bar && !mutant("wallet-stays-barred") {
                self.prepare_again();
            }
        }
        Ok(())
    }

    fn read_listed(&mut self) -> io::Result<()> {
        while self.reader.is_idle() {
            let Some((source, is_retry)) = self.reader.preparation.unread.pop() else {
                self.reader.check_hearsay()?;
                self.reader.stage = Stage::Adopting;
                break;
            };
            if is_retry || self.reader.must_read(source) {
                self.reader.begin_reading(source, is_retry);
                self.read_on()?;
            }
        }
        Ok(())
    }
}
