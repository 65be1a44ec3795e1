//! Following each account's feed: endings, new money, other spenders, and history that is gone.

use std::collections::HashMap;
use std::io;

use headwater_format::{Address, TransferId};
use headwater_mutants::mutant;

use super::{Engine, Phase};
use crate::memo::Spend;
use crate::*;

/// New money and other spenders are seen within this time, or at once when a payment needs to know.
const INTERVAL_MS: u64 = 500;
/// With many accounts the interval grows, so that a member gets one read in this time.
const INTERVAL_PER_ACCOUNT_MS: u64 = 4;
/// After a page that got nowhere.
const STUCK_PAUSE_MS: u64 = 50;

#[derive(Default)]
pub struct Feed {
    /// These are numbers of reads: the one under way, the last that reached the end, the last that
    /// got as far as it could, and the first that is good enough for those who wait.
    asked: Option<u64>,
    read: u64,
    tried: u64,
    wanted: u64,
    due_ms: u64,
    not_before_ms: u64,
    /// The last snapshot that has been read whole.
    through: u64,
    /// The wallet's transfers that were answered before the feed got to them, with their snapshots.
    unread: HashMap<TransferId, u64>,
    is_far_behind: bool,
    /// The last spend that was read. The items after it may be its outputs.
    last: Option<LastSpend>,
    /// The read under way is from a cursor that no longer holds.
    is_outdated: bool,
}

#[derive(Clone, Copy)]
struct LastSpend {
    transfer: TransferId,
    is_own: bool,
}

impl Feed {
    pub fn has_read(&self, read: u64) -> bool {
        self.read >= read
    }

    pub fn has_tried(&self, read: u64) -> bool {
        self.tried >= read
    }

    pub fn want(&mut self, read: u64) {
        self.wanted = self.wanted.max(read);
    }

    pub fn through(&self) -> u64 {
        self.through
    }

    pub fn rewind(&mut self) {
        (self.through, self.due_ms, self.is_outdated) = (0, 0, self.asked.is_some());
    }

    pub fn expect(&mut self, transfer: TransferId, snapshot: u64) {
        self.unread.insert(transfer, snapshot);
    }

    /// Whether it has passed one of the wallet's transfers, and not shown it.
    pub fn has_missed_one(&self, through: u64) -> bool {
        self.unread.values().any(|snapshot| *snapshot <= through)
    }
}

impl<R: Rows> Engine<R> {
    /// Has every feed read to its end. Returns the number that [`Self::has_read_all`] needs.
    pub fn want_all_read(&mut self) -> u64 {
        let read = self.reads + 1;
        self.accounts.iter_mut().for_each(|account| account.feed.want(read));
        read
    }

    pub fn has_read_all(&self, read: u64) -> bool {
        self.recheck.is_none() && self.accounts.iter().all(|account| account.feed.has_read(read))
    }

    pub(super) fn is_far_behind(&self) -> bool {
        self.accounts.iter().any(|account| account.feed.is_far_behind)
    }

    /// The last snapshot that has been read whole, for every account.
    pub(super) fn read_through(&self) -> u64 {
        self.accounts.iter().map(|account| account.feed.through).min().unwrap_or(0)
    }

    /// The same for one signer's present address.
    pub fn read_through_of(&self, signer: usize) -> u64 {
        self.accounts[signer].feed.through
    }

    /// Ended ids from `first` on, as far as no other can still come before them.
    pub fn list(
        &self,
        first: Place,
        limit: usize,
    ) -> io::Result<Vec<(Place, Option<String>, Report)>> {
        let Some(last) = self.listed_through() else { return Ok(Vec::new()) };
        let found = self.cache.list(first, last, limit)?.into_iter();
        Ok(found.map(|(place, it)| (place, it.id.clone(), self.report_record(it))).collect())
    }

    /// The addresses whose ids are in that list, each with the first snapshot in which it ended one.
    /// None until the list has got as far as `place`.
    pub fn list_sources(&self, place: Place) -> Option<Vec<(Address, Option<u64>)>> {
        let first = |address| self.memory.notes.first_endings.get(address).copied();
        let listed = self.accounts.iter().filter(|it| it.is_listed);
        (self.listed_through()? >= place.snapshot)
            .then(|| listed.map(|it| (it.address, first(&it.address))).collect())
    }

    pub(super) fn note_ending(&mut self, address: Address, snapshot: u64) {
        let first = self.memory.notes.first_endings.entry(address).or_insert(snapshot);
        *first = snapshot.min(*first);
    }

    fn listed_through(&self) -> Option<u64> {
        let last = if matches!(self.phase, Phase::Ended) { u64::MAX } else { self.read_through() };
        self.recheck.is_none().then_some(last)
    }

    pub(super) fn ask_feeds(&mut self) {
        if matches!(self.phase, Phase::Listing(_)) || self.checks_gap() {
            return;
        }
        // The present addresses go first, so that a thief's later memos do not stand for theirs.
        let has_begun = self.paying_accounts().iter().all(|it| it.feed.tried > 0);
        let count = if has_begun { self.accounts.len() } else { self.signers.len() };
        for (index, account) in self.accounts[..count].iter_mut().enumerate() {
            let feed = &mut account.feed;
            let is_due = self.now_ms >= feed.due_ms || feed.wanted > feed.tried;
            if feed.asked.is_none() && is_due && self.now_ms >= feed.not_before_ms {
                self.reads += 1;
                feed.asked = Some(self.reads);
                let address = account.address;
                let from = self.memory.bookmarks[&address].cursor.clone();
                let Signer { address: present, since, former_since, .. } =
                    self.signers[account.heir];
                let depth = Depth {
                    since: if address == present { since } else { former_since },
                    is_forced: self.memory.lineages[&address].tally.is_whole,
                    is_unlisted: !account.is_listed,
                };
                self.effects.questions.push(Question::Feed {
                    account: index,
                    address,
                    from,
                    depth,
                });
            }
        }
    }

    /// The number of the read that was answered, or None if the answer cannot be used now.
    fn end_read(&mut self, index: usize) -> Option<u64> {
        let feed = &mut self.accounts[index].feed;
        let is_outdated = std::mem::take(&mut feed.is_outdated);
        feed.asked.take().filter(|_| !is_outdated && !matches!(self.phase, Phase::Listing(_)))
    }

    fn rest(&mut self, index: usize, read: u64) {
        let interval_ms = INTERVAL_MS.max(INTERVAL_PER_ACCOUNT_MS * self.accounts.len() as u64);
        let feed = &mut self.accounts[index].feed;
        (feed.tried, feed.due_ms) = (read, self.now_ms + interval_ms);
    }

    pub(super) fn on_page(&mut self, index: usize, page: Page) -> io::Result<()> {
        let Some(read) = self.end_read(index) else { return Ok(()) };
        self.note_basis(index, page.basis, page.through);
        for item in page.items {
            if !self.count_item(index, &item) && self.on_shortfall(index) {
                return Ok(());
            }
            self.on_item(index, item)?;
        }
        if self.lacks_own_transfer(index, page.through) && self.on_shortfall(index) {
            return Ok(());
        }
        // None is missing. A split that only its payment's answer showed has that one's snapshot, and
        // its own may be gone.
        if self.has_read_whole(index) {
            self.accounts[index].feed.unread.retain(|_, snapshot| *snapshot > page.through);
        }
        if page.is_far_behind && !self.is_far_behind() {
            self.effects.notices.push(Notice::LongRead(self.accounts[index].address));
        }
        self.accounts[index].feed.is_far_behind = page.is_far_behind;
        if page.is_far_behind && self.role == Role::Command {
            self.stop_if_barred();
        }
        let cursor = &mut self.bookmark(self.accounts[index].address).cursor;
        let is_stuck = cursor.replace(page.next) == *cursor;
        let feed = &mut self.accounts[index].feed;
        (feed.through, feed.due_ms) = (page.through, 0);
        if page.is_last || mutant("wallet-reads-one-page") {
            feed.read = read;
            self.rest(index, read);
            self.note_following(index, page.through);
        } else if is_stuck {
            feed.not_before_ms = self.now_ms + STUCK_PAUSE_MS;
        } else {
            self.counts.old_pages += 1;
        }
        Ok(())
    }

    fn on_item(&mut self, index: usize, Item { snapshot, transfer, kind }: Item) -> io::Result<()> {
        let account = &self.accounts[index];
        let last = account.feed.last.filter(|last| last.transfer == transfer);
        match kind {
            ItemKind::Spent { inputs, outputs, .. } => {
                let (from, inputs, outputs) = (account.address, &inputs, &outputs);
                self.on_spend(index, Spend { from, transfer, snapshot, inputs, outputs })?;
            }
            ItemKind::MovedIn(coin, from) => {
                self.note_reuse(index, from, snapshot);
                self.on_moved_in(index, from, snapshot);
                self.on_item(index, Item { snapshot, transfer, kind: ItemKind::Entry(coin) })?;
            }
            ItemKind::Borrowed(coin, lender) => {
                self.on_borrowed(index, lender, snapshot);
                self.on_item(index, Item { snapshot, transfer, kind: ItemKind::Entry(coin) })?;
            }
            ItemKind::Entry(_) if self.is_former(index) => {}
            // Another sweep follows.
            ItemKind::Entry(_) if matches!(self.phase, Phase::Lending { .. }) => {}
            ItemKind::Entry(_) if last.is_some_and(|last| last.is_own) => {}
            ItemKind::Entry(_) if !self.has_swept() || snapshot <= account.swept_at => {}
            // Another wallet may have swept it, and there is no entry of ours that it had to spend.
            ItemKind::Entry(coin) if account.purse.own().is_empty() => {
                match mutant("wallet-takes-first-money-unswept") {
                    true => self.merge(index, &[coin], None),
                    false => self.start_again(),
                }
            }
            ItemKind::Entry(coin) if mutant("wallet-spends-arrivals-alone") => {
                self.accounts[index].purse.exchange(&[], &[], &[coin])
            }
            ItemKind::Entry(coin) => self.accounts[index].purse.receive(coin),
            ItemKind::Withdrawal { number } => {
                let paid = self.memory.lineages[&account.address].last_paid;
                if let Some((_, key)) = paid.filter(|paid| paid.0 == transfer) {
                    let record = Record::new(Ending::Saved(transfer), Some(snapshot));
                    let record = Record { withdrawal: Some(number), ..record };
                    // The id may have ended while the address was listed.
                    let is_known =
                        self.cache.record(key)?.is_some_and(|it| it.ending == record.ending);
                    match account.is_listed || is_known {
                        true => _ = self.cache.add(key, record)?,
                        false => self.cache.add_unlisted(key, account.address, record)?,
                    }
                }
            }
        }
        Ok(())
    }

    fn on_spend(&mut self, index: usize, spend: Spend) -> io::Result<()> {
        let transfer = spend.transfer;
        if let Some(tag) = self.flights.tag_of(&transfer) {
            self.on_saved(tag, spend.snapshot)?;
        }
        let is_own = self.accounts[index].feed.unread.remove(&transfer).is_some();
        let mut ended = self.bookmark(spend.from).earmarks.read(spend);
        if ended.is_empty() {
            ended.extend(self.doubted_payment(spend));
        }
        if !ended.is_empty() {
            self.note_ending(spend.from, spend.snapshot);
        }
        for (key, record) in ended {
            if self.believes(index, key, &record)? {
                if record.is_paid() {
                    self.lineage(spend.from).last_paid = Some((transfer, key));
                }
                let is_stop = record.ending == Ending::Unpaid(Unpaid::Stopped);
                if !self.accounts[index].is_listed {
                    self.cache.add_unlisted(key, spend.from, record)?;
                    self.hold(key, Refusal::Unlisted(spend.from.into()));
                } else if !(is_own || (is_stop && mutant("wallet-ignores-stops"))) {
                    self.end(key, record, false)?;
                }
            } else if !record.is_paid() {
                self.doubt_verdict(spend, key, record)?;
            }
        }
        let was_idle = self.is_idle_former(index);
        self.note_lineage(index, spend);
        if was_idle {
            self.take_in_unlisted();
        }
        if let Some(Memo::Sweep { wallet, is_service: true }) = spend.memo()
            && !self.is_former(index)
        {
            self.note_service_sweep(spend.snapshot, wallet);
        }
        if !is_own && !self.is_former(index) {
            self.on_other_spend(index, spend);
        }
        self.accounts[index].feed.last = Some(LastSpend { transfer, is_own });
        Ok(())
    }

    /// For one that is not of this sweep.
    fn on_other_spend(&mut self, index: usize, spend: Spend) {
        let account = &mut self.accounts[index];
        let is_later = spend.snapshot > account.swept_at;
        spend.inputs.iter().for_each(|input| account.purse.forget_arrival(input));
        if spend.inputs.iter().any(|input| account.purse.own().contains(input))
            && !mutant("wallet-ignores-other-spenders")
        {
            self.on_conflict(index);
        }
        if let Some(Memo::Sweep { wallet, is_service }) = spend.memo().filter(|_| is_later) {
            self.on_later_sweep(wallet, is_service);
        }
    }

    pub(super) fn note_gap(&mut self, until_ms: u64) {
        if self.memory.gone_until_ms < Some(until_ms) {
            self.memory.gone_until_ms = Some(until_ms);
            self.effects.notices.push(Notice::HistoryGone { until_ms });
        }
    }

    pub(super) fn on_gone(&mut self, index: usize, first: u64, until_ms: u64) {
        let Some(read) = self.end_read(index) else { return };
        let (account, last) = (&self.accounts[index], first.saturating_sub(1));
        let address = account.address;
        if self.has_swept() && last > account.swept_at {
            // It has missed what became of its own entries.
            return self.start_again();
        }
        let had_key = last > self.keyless_through(index);
        let is_unknown = had_key && last > self.bookmark(address).known_through;
        let is_latecomer = self.memory.notes.latecomers.contains_key(&address);
        if is_unknown && is_latecomer {
            // Or a stranger could halt a wallet whose callers have never needed `created_at`.
            self.memory.notes.latecomers.insert(address, Some(until_ms));
        } else if is_unknown {
            if self.has_held_entries() && !matches!(self.phase, Phase::Ended) {
                // The next listing may show that nothing was paid in that time.
                self.ask_for_held_entries();
                return self.rest(index, read);
            }
            self.note_gap(until_ms);
        }
        self.memory.notes.has_skipped = true;
        self.memory.notes.skimmed.remove(&address);
        self.recall_before(index, first, until_ms);
        self.tally(index).restart(Some(first.to_string()));
        self.tally(index).skipped_until_ms = Some(until_ms).filter(|_| had_key && !is_latecomer);
        self.bookmark(address).cursor = Some(first.to_string());
        // What is gone may have repaid them.
        self.lineage(address).lenders.clear();
        self.lineage(address).was_swept = false;
        self.accounts[index].feed.due_ms = 0;
        self.accounts[index].feed.unread.retain(|_, snapshot| *snapshot >= first);
    }
}
