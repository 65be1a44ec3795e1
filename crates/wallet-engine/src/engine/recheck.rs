//! Releases before 0.6.0 took a member's word. So their cache is put aside, history is read into a
//! new one, and an old ending joins it only if history shows it, or is gone and cannot.

use std::collections::{BTreeMap, HashMap};
use std::io;

use headwater_format::{Address, Rejection, TransferId};

use super::{Engine, Phase};
use crate::memo::Spend;
use crate::memory::KeptHistory;
use crate::*;

const RECORDS_PER_POLL: usize = 10_000;
const SETTLED: Ending = Ending::Rejected(Rejection::Settled);

pub struct Recheck<R> {
    old: Cache<R>,
    bookmarks: BTreeMap<Address, Bookmark>,
    /// None once all old records have been compared with what the feeds showed.
    next: Option<Place>,
    /// What the feeds did not show. They may have left it out, so the audit decides.
    doubted: Vec<(IdHash, Record)>,
    /// The payments among those, by index. One with no memo is known only by its transfer.
    payments: HashMap<TransferId, usize>,
}

impl<R: Rows> Engine<R> {
    /// Call it before anything else, if the memory [awaits](Memory::awaits_old_cache) that.
    pub fn recheck(&mut self, old: Cache<R>) -> io::Result<()> {
        let bookmarks = old.memory()?.map(|it| it.bookmarks).unwrap_or_default();
        let (next, (doubted, payments)) = (Some(Place::FIRST), Default::default());
        self.recheck = Some(Recheck { old, bookmarks, next, doubted, payments });
        Ok(())
    }

    pub(super) fn is_comparing(&self) -> bool {
        self.recheck.as_ref().is_some_and(|it| it.next.is_some())
    }

    /// Whether the old cache has an ending for it that cannot be told yet.
    pub(super) fn is_unchecked(&mut self, key: IdHash) -> io::Result<bool> {
        let Some(recheck) = &self.recheck else { return Ok(false) };
        let Some(old) = recheck.old.record(key)? else { return Ok(false) };
        let is_shown = self.cache.record(key)?.is_some_and(|shown| bears_out(&shown, &old));
        if is_shown {
            self.cache.add(key, old)?;
        }
        Ok(!is_shown)
    }

    /// Only the old cache knows what an account did before `first`.
    pub(super) fn recall_before(&mut self, index: usize, first: u64, until_ms: u64) {
        let (Some(recheck), address) = (&mut self.recheck, self.accounts[index].address) else {
            return;
        };
        let kept = Some(KeptHistory { first, gone_until_ms: until_ms });
        self.memory.rechecked = self.memory.rechecked.max(kept);
        if let Some(old) = recheck.bookmarks.remove(&address) {
            self.lineage(address).has_spent |= old.cursor.is_some();
            self.bookmark(address).earmarks.extend(old.earmarks);
        }
    }

    /// For a spend whose memos end no id.
    pub(super) fn doubted_payment(&self, spend: Spend) -> Option<(IdHash, Record)> {
        let recheck = self.recheck.as_ref()?;
        let (key, old) = recheck.doubted[*recheck.payments.get(&spend.transfer)?].clone();
        let is_it = |it: &Order| it.from == spend.from && spend.outputs.contains(&it.output);
        let shown = Record::new(old.ending, Some(spend.snapshot));
        old.order.as_ref().is_none_or(is_it).then_some((key, Record { order: old.order, ..shown }))
    }

    pub(super) fn compare_old_records(&mut self) -> io::Result<()> {
        let is_read = self.accounts.iter().all(|account| account.feed.has_read(1));
        let Some(Recheck { old, next: Some(first), .. }) = &self.recheck else { return Ok(()) };
        if !is_read {
            return Ok(());
        }
        let page = old.list(*first, u64::MAX, RECORDS_PER_POLL)?;
        let next = page.get(RECORDS_PER_POLL - 1).map(|(place, _)| place.next());
        let mut doubted = Vec::new();
        for (Place { key, .. }, old) in page {
            if !self.adopt(key, &old)? {
                doubted.push((key, old));
            }
        }
        self.counts.old_pages += 1;
        let recheck = self.recheck.as_mut().expect("it is under way");
        for (key, old) in doubted {
            if let Ending::Saved(transfer) = old.ending {
                recheck.payments.insert(transfer, recheck.doubted.len());
            }
            recheck.doubted.push((key, old));
        }
        recheck.next = next;
        if next.is_none() && recheck.doubted.is_empty() {
            self.end_recheck()?;
        } else if next.is_none() && recheck.doubted.iter().any(|it| it.1.ending != SETTLED) {
            (0..self.accounts.len()).for_each(|index| self.read_again(index));
        }
        Ok(())
    }

    /// False if history has yet to show the ending, or shows another.
    fn adopt(&mut self, key: IdHash, old: &Record) -> io::Result<bool> {
        let (shown, kept) = (self.cache.record(key)?, self.memory.rechecked.unwrap_or_default());
        let cannot_be_shown = match old.snapshot {
            _ if old.ending == SETTLED => shown.is_none() && matches!(self.phase, Phase::Ended),
            Some(snapshot) => snapshot < kept.first,
            None => kept.first > 1 || !old.is_paid(),
        };
        let record = match shown {
            Some(shown) if bears_out(&shown, old) => self.cache.add(key, old.clone())?.0,
            Some(shown) if shown.is_paid() => return Ok(false),
            _ if cannot_be_shown => self.cache.add_earlier(key, old.clone())?,
            _ => return Ok(false),
        };
        self.memory.follow(&record);
        Ok(true)
    }

    /// If any record is doubted, call it only once the wallet has caught up.
    pub(super) fn end_recheck(&mut self) -> io::Result<()> {
        let Some(Recheck { doubted, .. }) = self.recheck.take() else { return Ok(()) };
        let kept = self.memory.rechecked.unwrap_or_default();
        for (key, old) in doubted {
            if self.adopt(key, &old)? {
                continue;
            }
            match self.cache.record(key)? {
                Some(shown) => _ = self.cache.add(key, Record { id: old.id.clone(), ..shown })?,
                // Only its snapshot may be false.
                None if old.is_paid() && kept.first > 1 => self.note_gap(kept.gone_until_ms),
                None => {}
            }
            self.counts.corrected += 1;
            self.effects.notices.push(Notice::Corrected(old.into()));
        }
        self.memory.rechecked = None;
        self.save().map(drop)
    }
}

fn bears_out(shown: &Record, old: &Record) -> bool {
    let mut orders = shown.order.iter().zip(&old.order);
    shown.ending == old.ending && (!old.is_paid() || orders.all(|(shown, old)| shown == old))
}
