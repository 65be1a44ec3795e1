//! The real wallet engine, as several instances that share their accounts, against a model of a head.
//!
//! One seed is a while of orders and faults, and then a calm in which every id must end.

mod books;
mod disk;
mod head;
mod keys;
mod liar;
#[cfg(test)]
mod tests;
mod upgrade;
mod world;

use headwater_format::{Address, Body, Entry, Output};
use headwater_wallet_engine::{Action, Event, Order, Refusal, Request, Role, Standing};

use crate::{Outcome, Verdict, cast};
use disk::Disk;
use world::{VALID_BLOCKS, World};

const SECOND_US: u64 = 1_000_000;

pub fn simulate_wallets(seed: u64) -> Outcome {
    let mut world = World::new(seed);
    let verdict = world.live().and_then(|()| world.end());
    Outcome { verdict, fingerprint: world.fingerprint.value(), paths: world.paths }
}

#[derive(Clone, Copy, PartialEq)]
enum Trouble {
    Restarts,
    Freezes,
    TakeOvers,
    OldJournals,
    Rot,
    OwnerSpends,
    Stalls,
    GoneHistory,
    NewKeys,
    NarrowCommands,
    Lies,
}

impl World {
    fn live(&mut self) -> Verdict {
        use Trouble::*;
        let mut troubles = vec![
            Restarts,
            Freezes,
            TakeOvers,
            OldJournals,
            Rot,
            OwnerSpends,
            Stalls,
            GoneHistory,
            NewKeys,
            NarrowCommands,
            Lies,
        ];
        let share = self.dice.one_of(&[25, 50, 100]);
        troubles.retain(|_| self.dice.percent(share));
        self.loses_history = troubles.contains(&GoneHistory);
        (0..self.dice.index(4)).for_each(|_| self.pay_in());
        (0..self.wallets.len()).for_each(|wallet| self.restart(wallet));
        let (fault_percent, longest_pause_us) =
            (self.dice.one_of(&[3, 10, 30]), self.dice.up_to(3 * SECOND_US));
        for _ in 0..self.dice.within(20..=120) {
            match self.dice.index(21) {
                0..6 => {
                    let id = self.open_invoice();
                    self.ask_about(id)?
                }
                6..17 => self.ask_again()?,
                17 => self.pay_in(),
                18 => {
                    self.head.final_withdrawals =
                        self.dice.within(self.head.final_withdrawals..=self.head.withdrawals)
                }
                _ => {
                    let wallet = self.dice.index(self.wallets.len());
                    if let Some(engine) =
                        self.wallets[wallet].engine.as_mut().filter(|_| self.dice.percent(70))
                    {
                        engine.save().expect("the disk takes every write");
                    }
                    self.backups.push(self.wallets[wallet].disk.0.borrow().clone());
                }
            }
            if self.dice.percent(fault_percent) {
                self.dice
                    .pick(troubles.clone())
                    .into_iter()
                    .for_each(|trouble| self.cause(trouble));
            }
            self.forge_memo();
            let pause_us = self.dice.up_to(longest_pause_us.max(20_000));
            self.run_us(pause_us)?;
        }
        if self.loses_history && self.dice.percent(30) { self.give_up_an_order() } else { Ok(()) }
    }

    /// A wallet with no journal cancels an order that is older than history. The first one, which
    /// has missed nothing, gets it later.
    fn give_up_an_order(&mut self) -> Verdict {
        let (id, last) = (self.open_invoice(), self.wallets.len() - 1);
        let created_at_ms = self.books.invoices[&id].created_at_ms;
        for _ in 0..3 {
            self.pay_in();
            self.run_us(SECOND_US)?;
        }
        self.head.forget_through(self.head.saved());
        self.replace_journal(last, Disk::default());
        self.start(last, Role::Service);
        self.request(last, Request { id, action: Action::Cancel(None), created_at_ms })?;
        self.run_us(2 * SECOND_US)
    }

    fn any_account(&mut self) -> Address {
        self.signers[self.dice.index(self.signers.len())].address
    }

    fn pay_in(&mut self) {
        let (address, count) = (self.any_account(), if self.dice.percent(4) { 140 } else { 1 });
        for _ in 0..count {
            let amount = self.dice.up_to(2000);
            self.deposit(Entry::new(amount, address));
        }
    }

    fn open_invoice(&mut self) -> String {
        let (id, from) = (format!("invoice-{}", self.books.invoices.len()), self.any_account());
        let all = self.head.balance(from);
        let amount = if self.dice.percent(15) { all.max(1) } else { self.dice.up_to(300) };
        let outsider = Address::owner_only(cast::key("payee", 0).public());
        let address = if self.dice.percent(15) { self.any_account() } else { outsider };
        let output = Output {
            amount,
            asset: Default::default(),
            address,
            reference: id.clone().into(),
            to_main_ledger: self.dice.percent(10),
        };
        let created_at_ms = self.dice.percent(70).then_some(self.wall_ms());
        self.books.open(id.clone(), Order { from: self.books.origin(from), output }, created_at_ms);
        id
    }

    fn ask_again(&mut self) -> Verdict {
        let count = self.books.invoices.len();
        let how_many = if self.dice.percent(60) { count.min(3) } else { count };
        if how_many == 0 {
            return Ok(());
        }
        let id = format!("invoice-{}", count - 1 - self.dice.index(how_many));
        self.ask_about(id)
    }

    /// Callers send an id to any wallets, at once, and now and then with another account.
    fn ask_about(&mut self, id: String) -> Verdict {
        for wallet in 0..self.wallets.len() {
            let from = self.any_account();
            let from = self.books.origin(from);
            let invoice = self.books.invoices.get_mut(&id).expect("it is open");
            let action = match self.dice.index(20) {
                0..4 => continue,
                4..6 => Action::Cancel(None),
                6 => Action::Look,
                7..11 => {
                    invoice.orders.push(Order { from, ..invoice.orders[0].clone() });
                    Action::Pay(Order { from, ..invoice.orders[0].clone() })
                }
                _ => Action::Pay(invoice.orders[0].clone()),
            };
            let request = Request { id: id.clone(), action, created_at_ms: invoice.created_at_ms };
            self.request(wallet, request)?;
        }
        Ok(())
    }

    fn restart(&mut self, wallet: usize) {
        if self.has_upgrades && self.dice.percent(50) {
            self.make_journal_old(wallet);
        }
        let role = self.dice.one_of(&[Role::Service, Role::Service, Role::Standby, Role::Command]);
        self.start(wallet, role);
    }

    fn cause(&mut self, trouble: Trouble) {
        let (wallet, lasts_us) =
            (self.dice.index(self.wallets.len()), self.dice.up_to(8 * SECOND_US));
        let disk = self.wallets[wallet].disk.0.clone();
        match trouble {
            Trouble::Restarts if self.dice.percent(20) => self.wallets[wallet].engine = None,
            Trouble::Restarts => {
                if self.dice.percent(70) {
                    disk.borrow_mut().lose_power(&mut self.dice);
                }
                self.restart(wallet);
            }
            Trouble::Freezes if self.wallets[wallet].is_frozen => self.thaw(wallet),
            Trouble::Freezes => self.wallets[wallet].is_frozen = true,
            Trouble::TakeOvers => {
                (0..self.wallets.len()).for_each(|it| self.tell(it, Event::TakeOver))
            }
            Trouble::OldJournals => {
                let running = self.wallets.iter().map(|it| it.disk.0.borrow().clone());
                let all: Vec<_> =
                    running.chain(self.backups.clone()).chain([Disk::default()]).collect();
                let copy = self.dice.pick(all).expect("the empty one is there");
                self.replace_journal(wallet, copy);
                self.restart(wallet);
            }
            Trouble::Rot => {
                disk.borrow_mut().rot(&mut self.dice);
                self.restart(wallet);
            }
            Trouble::OwnerSpends => {
                let (from, to) = (self.any_account(), self.any_account());
                if let Some(coin) = self.dice.pick(self.head.coins(from)) {
                    self.offer(
                        Body::new(vec![coin.id], vec![Output::new(coin.amount, to)])
                            .sign([&self.owner]),
                    );
                }
            }
            Trouble::Stalls if self.dice.percent(30) => {
                self.filling_until_us = self.now_us() + lasts_us
            }
            Trouble::Stalls => {
                self.stalled_until_us = self.now_us() + lasts_us;
                self.head.height += self.dice.one_of(&[1, VALID_BLOCKS + 1]);
            }
            Trouble::NewKeys if self.old_keys.len() < 3 => self.change_key(),
            Trouble::NewKeys => self.restart(wallet),
            Trouble::NarrowCommands => self.run_narrow_command(wallet),
            Trouble::Lies => {
                self.begin_lying(lasts_us);
                self.restart(wallet)
            }
            Trouble::GoneHistory => {
                let kept = self.dice.up_to(self.head.saved() + 1) - 1;
                self.head.forget_through(self.head.saved() - kept);
            }
        }
    }

    /// Every fault heals. One wallet must come to pay, and must then end every id.
    fn end(&mut self) -> Verdict {
        (self.is_calm, self.stalled_until_us, self.filling_until_us) = (true, 0, 0);
        for wallet in 0..self.wallets.len() {
            self.thaw(wallet);
        }
        self.run_us(2 * SECOND_US)?;
        self.head.is_settled = self.dice.percent(15);
        self.paths.reach_if(self.head.is_settled, "wallet: the head settles");
        // A command that never ended would never give way.
        for wallet in 0..self.wallets.len() {
            if self.wallets[wallet].role != Some(Role::Service)
                || wallet == 0
                || !self.is_up_to_date(wallet)
            {
                self.start(wallet, Role::Service);
            }
        }
        for attempt in 1.. {
            let address = self.any_account();
            self.deposit(Entry::new(1000, address));
            self.head.final_withdrawals = self.head.withdrawals;
            self.run_us(2 * SECOND_US)?;
            let Some(open) = self.find_unended()? else { break };
            require!(W3, attempt < 30, "{open}");
        }
        if self.head.is_settled { Ok(()) } else { self.check_rest() }
    }

    /// With nothing to do, wallets write nothing, and the one that pays knows what it has.
    fn check_rest(&mut self) -> Verdict {
        self.cause(Trouble::OwnerSpends);
        self.run_us(5 * SECOND_US)?;
        let saved = self.head.saved();
        self.run_us(2 * SECOND_US)?;
        require!(W3, self.head.saved() == saved, "idle wallets go on sweeping");
        let is_listed = |address| self.signers.iter().any(|it| it.address == address);
        for &(borrower, lender) in self.books.debts.iter().filter(|_| !self.loses_history) {
            let can_repay =
                is_listed(borrower) && is_listed(lender) && self.head.balance(borrower) > 0;
            require!(W2, !can_repay, "an account keeps a unit that it was lent");
        }
        let summaries = self.wallets.iter().flat_map(|it| &it.engine).map(|it| it.summary());
        for summary in summaries.filter(|it| it.standing == Standing::Current) {
            for (account, signer) in summary.accounts.iter().zip(&self.signers) {
                let (said, has) =
                    (account.available, u128::from(self.head.balance(signer.address)));
                require!(W2, said == has, "an account has {has}, and is said to have {said}");
            }
        }
        Ok(())
    }

    /// Sends every id to the wallet that pays, and describes one that is not final.
    fn find_unended(&mut self) -> Verdict<Option<String>> {
        let standing = |wallet: &world::Wallet| wallet.engine.as_ref().map(|it| it.standing());
        let standings: Vec<_> = self.wallets.iter().map(standing).collect();
        let Some(payer) = standings.iter().position(|it| *it == Some(Standing::Current)) else {
            return Ok(Some(format!("no wallet pays: {standings:?}")));
        };
        let mut unended = None;
        for id in self.books.invoices.keys().cloned().collect::<Vec<_>>() {
            let invoice = &self.books.invoices[&id];
            let (action, created_at_ms) =
                (Action::Pay(invoice.orders[0].clone()), invoice.created_at_ms);
            match self.request(payer, Request { id: id.clone(), action, created_at_ms })? {
                Some(Ok(report)) if report.state.is_final() => {
                    let look = Request { id: id.clone(), action: Action::Look, created_at_ms };
                    let seen = self.request(payer, look)?;
                    require!(
                        W2,
                        seen == Some(Ok(report)),
                        "{id} has ended, and a look gives {seen:?}"
                    );
                }
                Some(Err(Refusal::HistoryGone { .. })) => {
                    unended = Some(format!("{id} cannot be stopped"));
                    self.request(
                        payer,
                        Request { id, action: Action::Cancel(None), created_at_ms },
                    )?;
                }
                Some(Err(Refusal::Conflict(_))) => {}
                Some(Err(Refusal::Unlisted(_))) => {
                    require!(
                        W3,
                        !self.wallets[payer].lists_formers,
                        "{id} asks for a listed address"
                    );
                    self.lists_formers = true;
                    self.start(payer, Role::Service);
                    return Ok(Some(format!("{id} needs its former address listed")));
                }
                other => unended = Some(format!("{id} stays {other:?}")),
            }
        }
        let engine = self.wallets[payer].engine.as_ref().expect("it pays");
        let pending = engine.summary().pending;
        Ok(unended.or((pending > 0).then(|| format!("{pending} ids stay pending"))))
    }
}
