//! The time before version 3: a wallet of an older release leaves memos and journals, changes its
//! keys by sweeping, and leaves payments signed that are not saved.

use std::collections::{BTreeMap, BTreeSet};

use headwater_book::old::{Import, Memo};
use headwater_book::*;
use headwater_format::{Address, Body, EntryId, Output, Transfer, encode};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use super::disk::{SharedDisk, Table};
use super::head::witnessed;
use super::world::{World, account, outsider, owner};
use crate::Verdict;

type Earmarks = BTreeMap<EntryId, (IdHash, [u8; 10])>;

/// What the old wallet knows.
#[derive(Default)]
pub struct Past {
    earmarks: BTreeMap<Address, Earmarks>,
    /// Each with its payment, if that is signed.
    pending: BTreeMap<String, Option<Transfer>>,
    cancelled: BTreeMap<String, u64>,
    moved_to: BTreeMap<Address, BTreeMap<Address, u64>>,
    /// What a file had before each change of key.
    pub files: Vec<Vec<Signer>>,
}

pub fn with_sum(mut rows: Table) -> Table {
    let hashes = rows.iter().map(|(key, value)| xxh3_128_with_seed(value, xxh3_64(key)));
    rows.insert(b"s".into(), encode(&hashes.fold(0, u128::wrapping_add)));
    rows
}

impl World {
    /// Spends all that the address has but for `kept` entries: into `outputs`, and then change with `memo`.
    pub(super) fn spend_all(
        &mut self,
        from: Address,
        kept: &Earmarks,
        mut outputs: Vec<Output>,
        memo: Option<Memo>,
    ) -> Verdict<Option<Transfer>> {
        let coins: Vec<_> =
            self.head.coins(from).into_iter().filter(|it| !kept.contains_key(&it.id)).collect();
        let has: u64 = coins.iter().map(|it| it.amount).sum();
        let Some(change @ 1..) = has.checked_sub(outputs.iter().map(|it| it.amount).sum()) else {
            return Ok(None);
        };
        outputs.push(self.with_memo(change, from, memo));
        let transfer =
            witnessed(Body::new(coins.iter().map(|it| it.id).collect(), outputs), [owner()]);
        Ok(self.run_now(&transfer)?.then_some(transfer))
    }

    fn with_memo(&mut self, amount: u64, to: Address, memo: Option<Memo>) -> Output {
        let nonce = short_hash("nonce", &self.dice.any());
        Output {
            reference: memo.map_or_else(Vec::new, |it| it.reference(nonce)),
            ..Output::new(amount, to)
        }
    }

    pub(super) fn fund_now(&mut self, address: Address, amount: u64) -> Verdict {
        self.deposit(address, amount);
        self.run_round(&[]).map(drop)
    }

    /// The old wallet starts, which kills all that it had signed.
    pub fn sweep_as_before(&mut self, past: &mut Past) -> Verdict {
        for Signer { address, .. } in self.signers.clone() {
            self.fund_now(address, 500)?;
            self.spend_all(
                address,
                &Earmarks::new(),
                Vec::new(),
                Some(Memo::Sweep { wallet: [1; 8], is_service: true }),
            )?;
            past.earmarks.remove(&address);
        }
        past.pending.values_mut().for_each(|payment| *payment = None);
        Ok(())
    }

    /// One step of the old wallet. No new one may have a book yet.
    pub fn act_as_before(&mut self, past: &mut Past, can_change_keys: bool) -> Verdict {
        match self.dice.index(if self.is_besieged { 5 } else { 12 }) {
            0 if can_change_keys => {
                let at = self.dice.index(self.signers.len());
                self.change_key_as_before(past, at)
            }
            1 => self.sweep_as_before(past),
            2 => self.forge_memo(past),
            _ => {
                let id = self.open_invoice();
                self.end_as_before(past, id)
            }
        }
    }

    fn end_as_before(&mut self, past: &mut Past, id: String) -> Verdict {
        let invoice = &self.invoices.all[&id];
        let (key, Order { from, output, .. }) = (IdHash::of(&id), invoice.orders[0].clone());
        let from = self.invoices.present(from);
        // It too waited for the head's clock.
        let head_ms = self.wall_ms().saturating_add_signed(self.skew_ms);
        self.run_us(1000 * invoice.created_at_ms.unwrap_or(0).saturating_sub(head_ms))?;
        let kept = past.earmarks.get(&from).cloned().unwrap_or_default();
        match self.dice.index(6) {
            0 => {
                if self.spend_all(from, &kept, Vec::new(), Some(Memo::Cancelled(key)))?.is_some() {
                    let invoice = self.invoices.all.get_mut(&id).expect("it is open");
                    invoice.cancel_in(&self.head);
                    invoice.cancelled_at = Some((self.head.id, from, self.head.saved()));
                    past.cancelled.insert(id, self.head.saved());
                }
            }
            1 => _ = self.spend_all(from, &kept, vec![output], Some(Memo::Paid(key)))?,
            _ => {
                let payment = self.earmark(past, from, key, &output)?;
                match payment.as_ref().filter(|_| self.dice.percent(70)) {
                    Some(payment) if self.run_now(payment)? => {
                        past.earmarks.entry(from).or_default().remove(&payment.body.inputs[0]);
                    }
                    _ => {
                        self.hoard.extend(payment.clone());
                        self.invoices
                            .note_request(&Request::new(id.clone(), Action::Look), &self.head);
                        past.pending.insert(id, payment);
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns the payment, which is not sent.
    pub(super) fn earmark(
        &mut self,
        past: &mut Past,
        from: Address,
        key: IdHash,
        output: &Output,
    ) -> Verdict<Option<Transfer>> {
        let memo @ Memo::Earmarked { output: hash, .. } = Memo::earmark(key, output) else {
            unreachable!()
        };
        let (piece, earmarks) = (
            self.with_memo(output.amount, from, Some(memo)),
            past.earmarks.entry(from).or_default(),
        );
        let Some(split) = self.spend_all(from, earmarks, vec![piece], None)? else {
            return Ok(None);
        };
        let entry = EntryId::of_output(split.id(), 0);
        earmarks.insert(entry, (key, hash));
        Ok(Some(witnessed(Body::new(vec![entry], vec![output.clone()]), [owner()])))
    }

    pub(super) fn change_key_as_before(&mut self, past: &mut Past, at: usize) -> Verdict {
        self.sweep_as_before(past)?;
        past.files.push(self.signers.clone());
        let mut next = account(10 + past.files.len());
        let old = self.signers[at].clone();
        let [coin] = self.head.coins(old.address)[..] else { unreachable!("it was swept") };
        let moved = self.with_memo(coin.amount, next.address, Some(Memo::Moved));
        self.run_now(&witnessed(Body::new(vec![coin.id], vec![moved]), [owner()]))?;
        past.moved_to.entry(old.address).or_default().insert(next.address, self.head.saved());
        let origin = self.invoices.origin(old.address);
        self.invoices.origins.insert(next.address, origin);
        self.invoices.presents.insert(origin, next.address);
        next.formers = [old.formers, vec![old.address]].concat();
        self.signers[at] = next;
        self.sweep_as_before(past)
    }

    /// With a key that was replaced.
    fn forge_memo(&mut self, past: &mut Past) -> Verdict {
        let formers: Vec<_> = self.signers.iter().flat_map(|it| it.formers.clone()).collect();
        let Some(former) = self.dice.pick(formers) else { return Ok(()) };
        self.fund_now(former, 3000)?;
        let kept = past.earmarks.get(&former).cloned().unwrap_or_default();
        let ended = self.invoices.all.iter().filter(|it| it.1.has_ended()).map(|it| it.0.clone());
        if let Some(id) =
            self.dice.pick(ended.collect::<Vec<_>>()).filter(|_| self.dice.percent(70))
        {
            let (key, loot) = (IdHash::of(&id), Output::new(1, outsider("thief")));
            let (outputs, memo) = if self.dice.percent(50) {
                (vec![loot], Memo::Paid(key))
            } else {
                (Vec::new(), Memo::TooLittle(key))
            };
            let swept_ms = past.moved_to[&former].values().map(|it| self.head.time_ms(*it));
            let invoice = self.invoices.all.get_mut(&id).expect("it was picked");
            if invoice.paid.is_some() || memo == Memo::Paid(key) {
                invoice.forged_after_ms = swept_ms.chain(invoice.forged_after_ms).min();
            }
            invoice.forged = Some(false);
            let spent = self.spend_all(former, &kept, outputs, Some(memo))?;
            let loot = spent.filter(|_| memo == Memo::Paid(key)).map(|it| it.id());
            self.invoices.all.get_mut(&id).expect("it was picked").loot.extend(loot);
            return Ok(());
        }
        // A standby that nobody has given the new key signs a payment.
        let (id, from) = (self.open_invoice(), self.invoices.origin(former));
        let invoice = self.invoices.all.get_mut(&id).expect("it is open");
        (invoice.orders[0].from, invoice.created_at_ms) = (from, None);
        let output = invoice.orders[0].output.clone();
        let payment = self.earmark(past, former, IdHash::of(&id), &output)?;
        self.invoices.all.get_mut(&id).expect("it is open").loose =
            payment.as_ref().map(Transfer::id);
        self.hoard.extend(payment);
        Ok(())
    }

    /// What a new release makes of the old wallet's journal as it is now, if that is of 0.5.0, 0.6.0 or 0.7.0.
    pub fn old_journal(&mut self, past: &Past, release: u8, may_be_false: bool) -> SharedDisk {
        let mut rows = self.old_memory(past, release);
        let as_then = |order: &Order| Some((order.from, order.output.clone()));
        let mut tasks = Vec::new();
        for (id, invoice) in &self.invoices.all {
            let (key, first) = (IdHash::of(id), invoice.orders[0].clone());
            let order = Order { from: self.invoices.present(first.from), ..first };
            let record = match (&invoice.paid, past.cancelled.get(id)) {
                (Some(it), _) => encode(&(
                    Some(id),
                    as_then(&it.order),
                    Ending::Saved(it.transfer),
                    Some(it.snapshot),
                    it.withdrawal,
                )),
                (_, Some(snapshot)) => encode(&(
                    Some(id),
                    as_then(&order),
                    Ending::Unpaid(Unpaid::Cancelled),
                    Some(snapshot),
                    None::<u64>,
                )),
                _ if release == 5 && may_be_false && self.dice.percent(30) => {
                    self.has_false_hearsay = true;
                    encode(&(
                        Some(id),
                        as_then(&order),
                        Ending::Saved(Default::default()),
                        Some(1u64),
                        None::<u64>,
                    ))
                }
                _ => {
                    let (id, created_at_ms, (verdict, valid_until, is_funded, is_bulk)) =
                        (id.clone(), invoice.created_at_ms, Default::default());
                    let task = Task {
                        key,
                        id,
                        order: Some(order),
                        created_at_ms,
                        verdict,
                        valid_until,
                        is_funded,
                        batch: None,
                        is_begun: false,
                        is_bulk,
                        token: None,
                        senders: Vec::new(),
                        arrived_ms: None,
                    };
                    tasks.extend(past.pending.contains_key(&task.id).then_some(task));
                    continue;
                }
            };
            rows.insert(encode(&(b'r', key)), record);
        }
        let (old, disk) = (SharedDisk::default(), SharedDisk::default());
        old.store(with_sum(rows), true).expect("the disk takes every write");
        let mut import = Import::new(Cache::open(disk.clone()).expect("it is empty"), self.head.id);
        import.cache(&old).expect("it is whole");
        let tasks = import.open_tasks(tasks).expect("it is whole");
        import.finish().expect("the disk takes every write");
        disk.0.borrow_mut().orders = order_log::commit(self.head.id, 0, &tasks);
        disk.0.borrow_mut().taken_ms.extend(tasks.into_iter().map(|it| (it.id, self.wall_ms())));
        // Earlier releases took a member's word.
        for (id, invoice) in self.invoices.all.iter().filter(|_| release >= 6) {
            let paid = invoice.paid.as_ref().map(|it| Ending::Saved(it.transfer));
            let told = paid.or(invoice.told.map(Ending::Unpaid));
            disk.0.borrow_mut().told.extend(told.map(|it| (id.clone(), it)));
        }
        disk
    }

    /// The rows of that release that say how far it has read.
    pub(super) fn old_memory(&self, past: &Past, release: u8) -> Table {
        let (mut bookmarks, mut lineages) = (BTreeMap::new(), BTreeMap::new());
        let is_quiet = self
            .signers
            .iter()
            .all(|it| past.earmarks.get(&it.address).is_none_or(Earmarks::is_empty));
        for signer in &self.signers {
            for &address in signer.formers.iter().chain([&signer.address]) {
                let coins = self.head.coins(address);
                let mut earmarks = past.earmarks.get(&address).cloned().unwrap_or_default();
                earmarks.retain(|entry, _| coins.iter().any(|it| it.id == *entry));
                let is_present = address == signer.address;
                let held: Vec<_> = coins.iter().map(|it| it.id).filter(|_| is_present).collect();
                let cursor = Some((self.head.saved() + 1).to_string());
                bookmarks.insert(address, (cursor, earmarks, 0u64, is_quiet.then_some(held)));
                let formers: BTreeSet<_> = signer.formers.iter().filter(|_| is_present).collect();
                let moved_to = past.moved_to.get(&address).cloned().unwrap_or_default();
                // The rest of a lineage, and its tally, are empty.
                lineages.insert(address, (formers, true, moved_to, true, [0u8; 6], [0u8; 25]));
            }
        }
        let mut rows = Table::new();
        rows.insert(b"m".into(), encode(&(self.head.id, bookmarks, None::<u64>, [0u8; 25])));
        rows.extend(
            (release >= 6).then(|| {
                (b"l".into(), encode(&(lineages, BTreeSet::<IdHash>::new(), None::<u64>)))
            }),
        );
        rows.extend((release >= 7).then(|| (b"mn".into(), vec![0; 9 * 4 + 1 + 8 + 4])));
        rows
    }
}
