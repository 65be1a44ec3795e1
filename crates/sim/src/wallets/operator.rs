//! What the firm's operator does: new keys, another book, the next head, and lifting bars.

use headwater_book::*;
use headwater_format::{Address, Rekey};

use super::disk::{Disk, SharedDisk};
use super::head::{Head, witnessed};
use super::world::{SECOND_US, World, key, owner};
use crate::Verdict;

impl World {
    pub(super) fn rekey(&mut self, at: usize, book: Option<Address>) -> Verdict<bool> {
        let Signer { address: account, ref key, .. } = self.signers[at];
        let rekey = Rekey { account, key: Some(key.public()), book };
        self.run_now(&witnessed(
            rekey.into_body(self.head.id, self.head.record(account).rekeys),
            [owner()],
        ))
    }

    /// A running wallet may get the new key at once, or keep the old one.
    pub fn replace_key(&mut self, at: usize) -> Verdict {
        if self.head.links_from.is_none() || self.head.settled.is_some() {
            return Ok(());
        }
        let Signer { address, .. } = self.signers[at];
        self.keys_made += 1;
        let new = key("later", self.keys_made);
        self.signers[at].key = new.clone();
        self.rekey(at, None)?;
        for engine in self.wallets.iter_mut().filter_map(|it| it.engine.as_mut()) {
            if self.dice.percent(40) {
                engine.set_key(address, new.clone());
            }
        }
        Ok(())
    }

    /// Binds the accounts to one book, one after the other. With `is_new`, that is one that has no links.
    pub fn bind_to_one_book(&mut self, is_new: bool) -> Verdict {
        let records: Vec<_> =
            self.signers.iter().map(|it| (it.address, self.head.record(it.address))).collect();
        let unused =
            records.iter().find(|it| it.1.last == Default::default() && is_new).map(|it| it.0);
        let open = records.iter().find(|it| it.1.book == Some(it.0)).map(|it| it.0);
        let Some(book) = unused.or(open).filter(|_| self.head.links_from.is_some()) else {
            return Ok(());
        };
        for (at, (account, record)) in records.into_iter().enumerate() {
            // No thief is given the time until the old book is adopted.
            self.has_adopted &= self.head.record(account).book == Some(book);
            if self.head.record(account).book != Some(book) && self.rekey(at, Some(book))? {
                self.paths.reach_if(record.last != Default::default(), "wallet: a book is closed");
                let pause_us = self.dice.up_to(SECOND_US);
                self.run_us(pause_us)?;
            }
        }
        Ok(())
    }

    pub fn settle(&mut self) {
        self.head.settled.get_or_insert(self.head.saved());
        self.head.settled_ms = self.head.settled_ms.or(Some(self.wall_ms()));
        self.head.paid_out = self.head.header().withdrawals.count;
    }

    /// All wallets begin there with the same old journal, or with the archive.
    pub fn go_to_next_head(&mut self) -> Verdict {
        self.wallets.iter_mut().for_each(|wallet| wallet.engine = None);
        self.run_us(5 * SECOND_US)?;
        let disks = self.wallets.iter().map(|it| it.disk.copy()).chain(self.backups.drain(..));
        let old = SharedDisk::new(
            self.dice
                .pick(disks.filter(|it| !it.is_narrow).collect::<Vec<_>>())
                .unwrap_or_default(),
        );
        let old_cache =
            Cache::open(old.clone()).ok().filter(|it| it.head().is_ok_and(|it| it.is_some()));

        let books: Vec<_> =
            self.head.links.keys().filter(|it| it.owner == owner()).copied().collect();
        let has_archive = old_cache.is_none() || self.has_false_hearsay || self.dice.percent(50);
        let mut next = Head::new(1, 1_000_000, true);
        next.height = self.head.height;
        let disk = SharedDisk::default();
        let mut cache = Cache::open(disk.clone()).expect("it is empty");
        let tasks = match &old_cache {
            Some(it) => cache.inherit(
                next.id,
                it,
                order_log::read(&old.0.borrow().orders).tasks,
                self.head.settled,
            ),
            None => cache.begin(next.id).map(|()| Vec::new()),
        };
        disk.0.borrow_mut().orders = order_log::commit(next.id, 0, &tasks.expect("it has settled"));
        if old_cache.is_none() {
            let scope = |account| Scope { head: self.head.id, account };
            let addresses =
                self.signers.iter().flat_map(|it| it.formers.iter().chain([&it.address]));
            let memos = addresses.map(|it| Source::Memos(scope(*it)));
            let mut sources = memos.chain(books.into_iter().map(|it| Source::Book(scope(it))));
            sources.try_for_each(|it| cache.list_source(it)).expect("the disk takes every write");
        }
        let settled_ms = self.head.settled_ms.expect("it has settled");
        cache.note_earlier_settlement(settled_ms).expect("the disk takes every write");
        disk.0.borrow_mut().earlier_settled_ms = Some(settled_ms);
        for invoice in self.invoices.all.values_mut().filter(|it| !it.has_ended()) {
            // Any wallet may have said so.
            invoice.has_failed_before = invoice.created_at_ms < Some(settled_ms);
            invoice.told = invoice.has_failed_before.then_some(Unpaid::Settled);
        }
        if old_cache.is_some() {
            let (Disk { told, taken, ended, gaps, .. }, new) =
                (old.copy(), &mut *disk.0.borrow_mut());
            // A power cut can lose an ending that no link shows.
            let is_kept = |id: &String| told.contains_key(id) || !ended.contains(id);
            new.inherited = taken.into_iter().filter(is_kept).collect();
            (new.told, new.unsynced_gaps, new.gaps) = (told, gaps.clone(), gaps);
        }
        self.last_head = Some((std::mem::replace(&mut self.head, next), has_archive));
        (self.first_disk, self.has_adopted) = (Some(disk.copy()), false);
        for wallet in 0..self.wallets.len() {
            self.wallets[wallet].disk = self.new_disk();
        }
        for at in 0..self.signers.len() {
            self.rekey(at, None)?;
            self.deposit(self.signers[at].address, 1000);
        }
        Ok(())
    }
}
