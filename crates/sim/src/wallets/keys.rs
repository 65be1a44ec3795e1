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
        self.deposit(Entry::new(1000, old.address));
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
        // An older release's journal has never read the new address, so its start asks.
        let is_listing = self.lists_formers
            || self.wallets[wallet].disk.0.borrow().old.is_some()
            || payers.any(|from| self.signers.iter().all(|it| it.address != from))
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

    /// A command with a journal of its own, on one account that is a service's.
    pub(super) fn run_narrow_command(&mut self, wallet: usize) {
        let served = self.signers.iter().filter(|it| self.head.served.contains(&it.address));
        if let Some(signer) = self.dice.pick(served).cloned() {
            self.replace_journal(wallet, Disk::default());
            self.start_with(wallet, Role::Command, vec![signer]);
        }
    }
}
