//! Changes of key, thieves who have the old ones, and commands that list only one account.

use headwater_format::{Body, Entry, Output, limits::MAX_INPUTS};
use headwater_wallet_engine::{IdHash, Memo, Role, Signer, order_log};

use super::disk::Disk;
use super::world::{World, account};

impl World {
    /// Empties an account into a new address, as `sweep` does or with no memo.
    pub(super) fn change_key(&mut self) {
        let slot = self.dice.index(self.signers.len());
        let new = account(&self.owner, self.signers.len() + self.old_keys.len());
        let (to, old) = (new.address, std::mem::replace(&mut self.signers[slot], new));
        let coins = self.head.coins(old.address);
        let has_memo = !coins.is_empty() && self.dice.percent(70);
        self.head.begin_round(0);
        for coins in coins.chunks(MAX_INPUTS) {
            let reference = if has_memo { Memo::Moved.reference([0; 7]) } else { Vec::new() };
            let all =
                Output { reference, ..Output::new(coins.iter().map(|it| it.amount).sum(), to) };
            let body = Body::new(coins.iter().map(|it| it.id).collect(), vec![all]);
            self.head.apply(&body.sign([&old.key]));
        }
        // Payers go on using it.
        self.deposit(Entry { amount: 1000, address: old.address });
        self.books.origins.insert(to, self.books.origin(old.address));
        self.old_keys.push((old, has_memo));
        // Only a memo that it can read stops a wallet that is left running.
        if !has_memo || self.loses_history || self.dice.percent(30) {
            (0..self.wallets.len()).for_each(|wallet| self.restart(wallet));
        }
    }

    /// The operator lists former addresses if history cannot show them or a start asks, and now and then anyway.
    pub(super) fn signers_for(&mut self, wallet: usize) -> Vec<Signer> {
        let tasks = order_log::read(&self.wallets[wallet].disk.0.borrow().orders).tasks;
        let mut payers = tasks.iter().flat_map(|task| &task.order).map(|order| order.from);
        let is_listing = payers.any(|from| self.signers.iter().all(|it| it.address != from))
            || self.old_keys.iter().any(|(_, has_memo)| !has_memo)
            || self.dice.percent(20);
        let with_formers = |signer: &Signer| {
            let old = self.old_keys.iter().map(|(old, _)| old.address);
            let own = old.filter(|it| self.books.origin(*it) == self.books.origin(signer.address));
            let formers = Some(own.collect::<Vec<_>>()).filter(|it| is_listing && !it.is_empty());
            Signer { formers, ..signer.clone() }
        };
        self.signers.iter().map(with_formers).collect()
    }

    pub(super) fn is_up_to_date(&self, wallet: usize) -> bool {
        self.signers.iter().all(|it| self.wallets[wallet].accounts.contains(&it.address))
    }

    /// Says with a replaced key that an id is cancelled.
    pub(super) fn forge_memo(&mut self) {
        let Some((old, true)) = self.dice.pick(self.old_keys.clone()) else { return };
        let coin = self.dice.pick(self.head.coins(old.address));
        let id = self.dice.pick(self.books.invoices.keys());
        // A wallet that still has that key as its own believes it, and so does one that missed the memo.
        let is_in_use = (0..self.wallets.len()).any(|it| !self.is_up_to_date(it));
        if let Some((coin, id)) = coin.zip(id).filter(|_| !is_in_use && !self.loses_history) {
            let reference = Memo::Cancelled(IdHash::of(id)).reference([0; 7]);
            let output = Output { reference, ..Output::new(coin.amount, old.address) };
            self.offer(Body::new(vec![coin.id], vec![output]).sign([&old.key]));
        }
    }

    /// A command with a journal of its own, on one account that history shows to be a service's.
    pub(super) fn run_narrow_command(&mut self, wallet: usize) {
        let served = self.signers.iter().filter(|it| self.head.served.contains(&it.address));
        if let Some(signer) = self.dice.pick(served).cloned().filter(|_| !self.loses_history) {
            self.replace_journal(wallet, Disk::default());
            self.start_with(wallet, Role::Command, vec![signer]);
        }
    }
}

#[cfg(test)]
mod tests {
    use headwater_mutants::with_mutant;
    use headwater_wallet_engine::{Action, Cache, Memory, Order, Refusal, Request};

    use super::*;
    use crate::{Promise, Verdict};

    const SECOND_US: u64 = 1_000_000;

    /// A service pays an id `paid_after_s` after its start, which is in history that is gone. A
    /// command gets that id for the other account `asked_after_s` later. Returns both balances.
    fn pay_from_both(paid_after_s: u64, asked_after_s: u64) -> Verdict<[u64; 2]> {
        let mut world = World::new(0);
        world.signers = (0..2).map(|number| account(&world.owner, number)).collect();
        (world.is_calm, world.skew_ms) = (true, 0);
        world.wallets.resize_with(2, Default::default);
        let (busy, idle) = (world.signers[0].clone(), world.signers[1].clone());
        for address in [busy.address, idle.address] {
            world.deposit(Entry { amount: 1000, address });
        }
        world.run_us(SECOND_US)?;
        world.start(0, Role::Service);
        world.run_us(paid_after_s * SECOND_US)?;
        world.head.forget_through(world.head.saved());

        let output =
            Output { reference: "rent".into(), ..Output::new(5, account(&world.owner, 2).address) };
        let created_at_ms = Some(world.wall_ms());
        let orders =
            [busy.address, idle.address].map(|from| Order { from, output: output.clone() });
        world.books.open("rent".into(), orders[0].clone(), created_at_ms);
        world.books.invoices.get_mut("rent").unwrap().orders = orders.to_vec();
        let [first, second] = orders.map(|order| Request {
            id: "rent".into(),
            action: Action::Pay(order),
            created_at_ms,
        });
        world.request(0, first)?;
        world.run_us(10 * SECOND_US)?;
        world.wallets[0].engine = None;
        world.run_us(asked_after_s * SECOND_US)?;
        world.books.margin_ms = 3_600_000;
        world.start_with(1, Role::Command, vec![idle.clone()]);
        world.request(1, second)?;
        world.run_us(10 * SECOND_US)?;
        Ok([busy, idle].map(|it| world.head.balance(it.address)))
    }

    /// Release 0.5.0 left such a cache: past history that is gone, with no note of that.
    fn pay_with_a_cache_that_skipped_history() -> Verdict<u64> {
        let mut world = World::new(0);
        (world.is_calm, world.signers) = (true, vec![account(&world.owner, 0)]);
        let (from, payee) = (world.signers[0].address, account(&world.owner, 1).address);
        world.deposit(Entry { amount: 1000, address: from });
        let order =
            Order { from, output: Output { reference: "rent".into(), ..Output::new(5, payee) } };
        world.books.open("rent".into(), order.clone(), None);
        let request =
            Request { id: "rent".into(), action: Action::Pay(order), created_at_ms: None };
        world.start(0, Role::Service);
        world.request(0, request.clone())?;
        world.run_us(10 * SECOND_US)?;
        world.head.forget_through(world.head.saved());

        world.replace_journal(0, Disk::default());
        world.start(0, Role::Command);
        world.run_us(10 * SECOND_US)?;
        let mut cache = Cache::open(world.wallets[0].disk.clone()).unwrap();
        let Memory { head, bookmarks, .. } = cache.memory().unwrap().unwrap();
        let mut memory = Memory::new(head);
        memory.bookmarks = bookmarks;
        cache.set_memory(&memory).unwrap();
        cache.write(true).unwrap();
        world.wallets[0].disk.0.borrow_mut().seal = None;

        world.start(0, Role::Command);
        world.request(0, request)?;
        world.run_us(10 * SECOND_US)?;
        Ok(world.head.balance(payee))
    }

    #[test]
    fn a_command_does_not_believe_what_the_last_release_read() {
        assert_eq!(pay_with_a_cache_that_skipped_history().unwrap(), 5);
        let careless =
            with_mutant("wallet-believes-old-commands", pay_with_a_cache_that_skipped_history);
        assert_eq!(careless.unwrap().unwrap_err().promise, Promise::W1);
    }

    #[test]
    fn an_order_keeps_its_details_when_another_wallet_cancels_its_id() -> Verdict {
        let mut world = World::new(0);
        (world.is_calm, world.signers) = (true, vec![account(&world.owner, 0)]);
        world.wallets.resize_with(2, Default::default);
        let from = world.signers[0].address;
        world.deposit(Entry { amount: 1000, address: from });
        let order = |amount| Order { from, output: Output::new(amount, from) };
        let request = |action| Request { id: "rent".into(), action, created_at_ms: None };
        world.books.open("rent".into(), order(5), None);
        world.start(0, Role::Service);
        world.wallets[0].is_frozen = true;
        world.start(1, Role::Service);
        world.request(1, request(Action::Cancel))?;
        world.run_us(10 * SECOND_US)?;
        world.thaw(0);
        world.request(0, request(Action::Pay(order(5))))?;
        world.run_us(10 * SECOND_US)?;
        let altered = world.request(0, request(Action::Pay(order(6))))?;
        assert_eq!(altered, Some(Err(Refusal::Conflict(order(5).into()))));
        Ok(())
    }

    #[test]
    fn a_command_sees_a_service_whose_start_is_in_history_that_is_gone() {
        assert_eq!(pay_from_both(3_700, 0).unwrap(), [995, 1000]);
    }

    #[test]
    fn a_command_leaves_an_id_that_a_service_may_have_paid_soon_after_a_sweep_that_is_gone() {
        let run = || pay_from_both(3_500, 86_400);
        assert_eq!(run().unwrap(), [995, 1000]);
        let careless = with_mutant("wallet-command-trusts-the-edge", run).unwrap();
        assert_eq!(careless.unwrap_err().promise, Promise::W1);
    }
}
