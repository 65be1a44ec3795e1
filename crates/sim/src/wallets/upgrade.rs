//! A journal as an older release leaves it, which took a member's word.

use headwater_format::{Rejection, TransferId};
use headwater_wallet_engine::{Cache, Ending, IdHash, Place, Record, Unpaid, order_log};

use super::disk::{Disk, SharedDisk};
use super::world::{ENGINE_WORKS, HEAD, World};

impl World {
    /// That release knew no change of key. Lies about history that is gone cannot be found.
    pub(super) fn make_journal_old(&mut self, wallet: usize) {
        let disk = self.wallets[wallet].disk.clone();
        let Ok(cache) = Cache::open(disk.clone()) else { return };
        let memory = cache.memory().expect(ENGINE_WORKS).filter(|it| !it.awaits_old_cache());
        let Some(mut memory) = memory.filter(|_| self.old_keys.is_empty()) else { return };
        let records = cache.list(Place::FIRST, u64::MAX, usize::MAX).expect(ENGINE_WORKS);
        let mut records: Vec<_> = records.into_iter().map(|(at, it)| (at.key, it)).collect();
        if !self.loses_history {
            records.retain(|_| self.dice.percent(90));
            records.splice(..0, self.false_records());
        }
        let rows = SharedDisk::default();
        let mut old = Cache::open(rows.clone()).expect(ENGINE_WORKS);
        for (key, record) in records {
            if old.record(key).expect(ENGINE_WORKS).is_none() {
                old.add(key, record).expect(ENGINE_WORKS);
            }
        }
        memory.lineages.clear();
        old.set_memory(&memory).and_then(|()| old.write(true)).expect(ENGINE_WORKS);

        let mut tasks = order_log::read(&disk.0.borrow().orders).tasks;
        tasks.retain(|task| old.record(task.key).expect(ENGINE_WORKS).is_none());
        let mut new = Disk::default();
        (new.orders, new.old) = (order_log::commit(HEAD, 0, &tasks), Some(rows));
        self.replace_journal(wallet, new);
    }

    fn false_records(&mut self) -> Vec<(IdHash, Record)> {
        let mut records = Vec::new();
        for (id, invoice) in &self.books.invoices {
            let ending = self.dice.one_of(&[
                Ending::Saved(TransferId([7; 32])),
                Ending::Unpaid(Unpaid::Cancelled),
                Ending::Rejected(Rejection::Settled),
            ]);
            let record = Record::new(ending, Some(self.dice.up_to(self.head.saved() + 1)));
            let (key, order) = (IdHash::of(id), Some(invoice.orders[0].clone()));
            records.extend(self.dice.percent(10).then_some((key, Record { order, ..record })));
        }
        records
    }
}
