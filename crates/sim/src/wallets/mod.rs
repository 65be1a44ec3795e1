//! The real wallet engine, as several instances that share their accounts, on a head's real state.
//!
//! One seed is a past under an older release, a while of orders and faults, and a calm in which every
//! id must end. Then the head may settle, and the same goes on in the next.

mod callers;
mod calm;
mod disk;
mod forgeries;
mod gaps;
mod head;
mod invoices;
mod members;
mod operator;
mod past;
mod refusals;
mod rest;
mod rough;
mod scene;
mod stays;
#[cfg(test)]
mod tests;
mod thief;
mod trades;
mod world;

use headwater_book::{Event, Role};
use headwater_format::{Body, Output};

use crate::{Outcome, Verdict};
use disk::SharedDisk;
use head::witnessed;
use past::Past;
use thief::Thief;
use world::{SECOND_US, World, key, outsider, owner};

pub fn simulate_wallets(seed: u64) -> Outcome {
    let mut story = Story::new(World::new(seed));
    let verdict = story.tell();
    Outcome { verdict, fingerprint: story.world.fingerprint.value(), paths: story.world.paths }
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Trouble {
    Restarts,
    Freezes,
    TakeOvers,
    OtherJournals,
    Rot,
    OwnerSpends,
    Stalls,
    NoRoom,
    GoneHistory,
    NewKeys,
    NewBook,
    /// Commands that list only the last account.
    NarrowCommands,
    /// Files from before a sweep to a new key.
    StaleFiles,
    Lies,
    Replays,
    Theft,
}

struct Story {
    world: World,
    troubles: Vec<Trouble>,
    past: Past,
    thief: Option<Thief>,
}

impl Story {
    fn new(mut world: World) -> Self {
        use Trouble::*;
        let mut troubles = vec![
            Restarts,
            Freezes,
            TakeOvers,
            OtherJournals,
            Rot,
            OwnerSpends,
            Stalls,
            NoRoom,
            GoneHistory,
            NewKeys,
            NewBook,
            NarrowCommands,
            StaleFiles,
            Lies,
            Replays,
            Theft,
        ];
        let share = world.dice.one_of(&[15, 30, 60, 100]);
        let is_sure = |it: &Trouble| matches!(it, Theft | GoneHistory | OtherJournals | NewBook);
        troubles.retain(|it| world.dice.percent(share) || (world.is_besieged && is_sure(it)));
        troubles.extend([Theft; 2].into_iter().filter(|_| world.has_bold_thief));
        troubles.extend([GoneHistory, Restarts].into_iter().filter(|_| world.is_besieged));
        if world.is_divided {
            world.divide(&mut troubles);
        }
        // With both of these, wallets that share ids would not share a book.
        for pair in [[NewBook, NarrowCommands], [NewBook, StaleFiles], [GoneHistory, StaleFiles]] {
            if pair.iter().all(|it| troubles.contains(it)) {
                let dropped = world.dice.one_of(&pair);
                troubles.retain(|it| *it != dropped);
            }
        }
        let spoilers = [OtherJournals, Rot, OwnerSpends, NarrowCommands, StaleFiles, Lies, Theft];
        world.invoices.keeps_promises =
            world.wallets.len() == 1 && !spoilers.iter().any(|it| troubles.contains(it));
        world.feigns_gaps = troubles.contains(&GoneHistory);
        world.trace(|| format!("{troubles:?}"));
        Self { world, troubles, past: Past::default(), thief: None }
    }

    fn has(&self, trouble: Trouble) -> bool {
        self.troubles.contains(&trouble)
    }

    fn tell(&mut self) -> Verdict {
        if self.world.dice.percent(50) {
            self.live_before_version_3()?;
        }
        self.live()?;
        if self.world.dice.percent(30) {
            self.world.settle();
            self.live_on(20)?;
            if self.world.dice.percent(50) {
                self.calm_down()?;
            }
            self.world.go_to_next_head()?;
            (self.thief, self.world.invoices.keeps_promises) = (None, false);
            self.troubles.retain(|it| !matches!(it, Trouble::NarrowCommands | Trouble::StaleFiles));
            self.live()?;
        }
        self.calm_down()?;
        self.world.come_to_rest()?;
        if self.has(Trouble::GoneHistory) && self.world.wallets.len() > 1 {
            self.world.give_up_an_order()?;
        }
        Ok(())
    }

    fn live_before_version_3(&mut self) -> Verdict {
        let (loses_history, Self { world, past, .. }) =
            (self.has(Trouble::GoneHistory), &mut *self);
        (world.head.is_upgraded, world.invoices.keeps_promises) = (false, false);
        world.has_unadopted_memos = true;
        world.sweep_as_before(past)?;
        for _ in 0..world.dice.up_to(if world.is_besieged { 8 } else { 25 }) {
            world.act_as_before(past, true)?;
            let (wallet, release) =
                (world.dice.index(2 * world.wallets.len()), world.dice.one_of(&[5, 6, 7, 7]));
            if wallet < world.wallets.len() && world.dice.percent(50) {
                world.wallets[wallet].disk = world.old_journal(past, release, !loses_history);
                world.backups.push(world.wallets[wallet].disk.copy());
            }
        }
        if loses_history && world.dice.percent(50) {
            self.cause(Trouble::GoneHistory)?;
        }
        // A new wallet starts before the last member is upgraded, while the old one still pays.
        self.restart(0);
        for _ in 0..self.world.dice.index(4) {
            self.world.run_us(SECOND_US)?;
            self.world.act_as_before(&mut self.past, false)?;
        }
        self.world.head.is_upgraded = true;
        Ok(())
    }

    fn live(&mut self) -> Verdict {
        (self.world.is_calm, self.world.pays_out) = (false, true);
        self.world.want_round();
        for _ in 0..self.world.dice.index(8) {
            self.world.pay_in();
        }
        self.strike_first()?;
        for wallet in 0..self.world.wallets.len() {
            if self.world.wallets[wallet].engine.is_none() {
                self.restart(wallet);
            }
        }
        let steps = self.world.dice.within(10..=80);
        self.live_on(steps)
    }

    fn strike_first(&mut self) -> Verdict {
        if self.world.has_bold_thief {
            self.world.run_round(&[])?;
            self.cause(Trouble::Theft)?;
        }
        Ok(())
    }

    fn live_on(&mut self, steps: u64) -> Verdict {
        let (fault_percent, longest_pause_us) =
            (self.world.dice.one_of(&[5, 20, 50]), self.world.dice.up_to(2 * SECOND_US));
        let (steps, fault_percent) =
            if self.world.is_besieged { (steps / 2, 80) } else { (steps, fault_percent) };
        for _ in 0..steps {
            let world = &mut self.world;
            match world.dice.index(20) {
                0..5 if world.has_enough_ids() => world.ask_again()?,
                15 if world.is_besieged => world.ask_again()?,
                0..5 => {
                    let id = world.open_invoice();
                    world.ask_about(&id)?
                }
                5..15 => world.ask_again()?,
                15 => world.send_batch()?,
                16..19 => world.pay_in(),
                _ => {
                    let wallet = world.dice.index(world.wallets.len());
                    world.backups.push(world.wallets[wallet].disk.copy());
                }
            }
            if let Some(trouble) =
                world.dice.pick(self.troubles.clone()).filter(|_| world.dice.percent(fault_percent))
            {
                self.cause(trouble)?;
            }
            if self.world.is_diverse && self.world.dice.percent(25) {
                self.world.trade()?;
            }
            if self.world.is_rough {
                self.roughen()?;
            }
            let pause_us = self.world.dice.up_to(longest_pause_us.max(20_000));
            self.world.run_us(pause_us)?;
        }
        Ok(())
    }

    fn restart(&mut self, wallet: usize) {
        let (has_narrow, has_stale) =
            (self.has(Trouble::NarrowCommands), self.has(Trouble::StaleFiles));
        let world = &mut self.world;
        let roles = [Role::Service, Role::Service, Role::Service, Role::Standby, Role::Command];
        // A command takes over no orders.
        let needs_service = world.invoices.keeps_promises || world.first_disk.is_some();
        let mut role = if needs_service { Role::Service } else { world.dice.one_of(&roles) };
        let mut signers = world.signers.clone();
        if has_narrow && world.dice.percent(40) {
            (role, signers) = (Role::Command, signers.split_off(signers.len() - 1));
            world.wallets[wallet].disk = world.new_disk();
        } else if let Some(stale) =
            world.dice.pick(&self.past.files).filter(|_| has_stale && world.dice.percent(30))
        {
            signers = stale.clone();
            world.wallets[wallet].disk = world.new_disk();
        } else if world.has_adopted && world.dice.percent(50) {
            signers.iter_mut().for_each(|it| it.formers.clear());
        }
        world.start(wallet, role, signers);
    }

    fn cause(&mut self, trouble: Trouble) -> Verdict {
        let world = &mut self.world;
        let (wallet, now_us) = (world.dice.index(world.wallets.len()), world.agenda.now_us());
        world.trace(|| format!("{trouble:?} at wallet {wallet}"));
        match trouble {
            Trouble::Restarts | Trouble::NarrowCommands | Trouble::StaleFiles => {
                if world.dice.percent(40) {
                    // Time may pass before the restart, and no process outlives a power cut.
                    world.wallets[wallet].engine = None;
                    world.wallets[wallet].disk.0.borrow_mut().lose_power(&mut world.dice);
                }
                if trouble == Trouble::NarrowCommands {
                    world.bind_to_one_book(false)?;
                }
                self.restart(wallet);
            }
            Trouble::Freezes => {
                world.wallets[wallet].frozen_until_us = now_us + world.dice.up_to(20 * SECOND_US)
            }
            Trouble::TakeOvers if world.is_frozen(wallet) => {}
            Trouble::TakeOvers => {
                let event = if world.dice.percent(70) { Event::TakeOver } else { Event::StandBy };
                world.tell(wallet, event)?;
            }
            Trouble::OtherJournals => {
                let others = world
                    .wallets
                    .iter()
                    .map(|it| it.disk.copy())
                    .chain(world.backups.iter().cloned());
                let other =
                    world.dice.pick(others.collect::<Vec<_>>()).filter(|_| world.dice.percent(60));
                world.wallets[wallet].disk =
                    other.map_or_else(|| world.new_disk(), SharedDisk::new);
                self.restart(wallet);
            }
            // The next head's first orders are in no book yet.
            Trouble::Rot if world.first_disk.is_some() => {}
            Trouble::Rot => {
                world.wallets[wallet].disk.0.borrow_mut().rot(&mut world.dice);
                self.restart(wallet);
            }
            Trouble::OwnerSpends => world.spend_as_owner(),
            Trouble::Stalls => world.stalled_until_us = now_us + world.dice.up_to(10 * SECOND_US),
            Trouble::NoRoom => world.take_room()?,
            Trouble::GoneHistory => {
                // It may also turn up again.
                world.head.gone_through = world
                    .dice
                    .within(0..=world.head.saved())
                    .max(world.dice.one_of(&[0, 0, world.head.saved()]));
                if world.dice.percent(50) && self.has(Trouble::OtherJournals) {
                    self.cause(Trouble::OtherJournals)?;
                }
            }
            Trouble::NewKeys => {
                let at = world.dice.index(world.signers.len());
                world.replace_key(at)?;
            }
            Trouble::NewBook => {
                world.bind_to_one_book(true)?;
                self.strike_first()?
            }
            Trouble::Lies => {
                world.wallets[wallet].is_lied_to ^= true;
                world.reconnect(wallet);
            }
            Trouble::Replays => {
                let first = world.dice.index(world.hoard.len() + 1);
                let count = world.dice.up_to(30) as usize;
                for transfer in
                    world.hoard.iter().skip(first).take(count).cloned().collect::<Vec<_>>()
                {
                    world.submit(transfer);
                }
            }
            Trouble::Theft if world.head.links_from.is_none() => {}
            Trouble::Theft => {
                let thief = self.thief.get_or_insert_with(|| world.steal_keys());
                (0..world.dice.up_to(4)).try_for_each(|_| world.act_as_thief(thief))?;
            }
        }
        Ok(())
    }
}

impl World {
    fn divide(&mut self, troubles: &mut Vec<Trouble>) {
        use Trouble::*;
        self.signers = (0..2 + self.dice.index(2)).map(world::account).collect();
        self.wallets.resize_with(2 + self.dice.index(2), Default::default);
        // These would take steps from the rest.
        troubles.retain(|it| !matches!(it, Freezes | Stalls | NoRoom | OwnerSpends | Replays));
        troubles.extend([NarrowCommands, NarrowCommands, Lies]);
        if self.dice.percent(50) {
            troubles.retain(|it| *it != GoneHistory);
        }
    }

    fn spend_as_owner(&mut self) {
        let from = self.any_address();
        if let Some(coin) = self.dice.pick(self.head.coins(from)) {
            let to = if self.dice.percent(50) { from } else { outsider("payee") };
            self.submit(witnessed(
                Body::new(vec![coin.id], vec![Output::new(coin.amount, to)]),
                [owner()],
            ));
        }
    }

    /// Others fill the list of unpaid withdrawals, which the main ledger then leaves unpaid, or the room
    /// for entries. Or that ends.
    fn take_room(&mut self) -> Verdict {
        let (crowd, keys) = (outsider("crowd"), [key("crowd", 0).public()]);
        self.pays_out = self.dice.percent(30);
        let (coins, is_withdrawal) = (self.head.coins(crowd), self.dice.percent(50));
        if self.pays_out {
            return self.merge_others();
        }
        self.deposit(crowd, 64);
        self.run_round(&[])?;
        let Some(coin) = self.head.coins(crowd).into_iter().find(|it| !coins.contains(it)) else {
            return Ok(());
        };
        for count in [64, 48, 32, 16, 8] {
            let piece = Output { to_main_ledger: is_withdrawal, ..Output::new(1, crowd) };
            let change = (count < 64).then(|| Output::new(64 - count, crowd));
            let outputs = std::iter::repeat_n(piece, count as usize).chain(change).collect();
            if self.run_now(&witnessed(Body::new(vec![coin.id], outputs), keys))? {
                break;
            }
        }
        if !is_withdrawal && self.head.max_entries < 1000 {
            self.take_the_last_entries()?;
        }
        Ok(())
    }

    /// Or a wallet's small splits would nearly always fit.
    fn take_the_last_entries(&mut self) -> Verdict {
        let (crowd, keys) = (outsider("crowd"), [key("crowd", 0).public()]);
        self.deposit(crowd, self.head.max_entries);
        self.run_round(&[])?;
        while let Some(coin) = self.head.coins(crowd).into_iter().rfind(|it| it.amount > 1) {
            let outputs = vec![Output::new(1, crowd), Output::new(coin.amount - 1, crowd)];
            if !self.run_now(&witnessed(Body::new(vec![coin.id], outputs), keys))? {
                break;
            }
        }
        Ok(())
    }

    /// Frees the room that others' entries take.
    fn merge_others(&mut self) -> Verdict {
        for role in ["crowd", "payee", "thief"] {
            for coins in self.head.coins(outsider(role)).chunks(128).filter(|it| it.len() > 1) {
                let output = Output::new(coins.iter().map(|it| it.amount).sum(), outsider(role));
                let body = Body::new(coins.iter().map(|it| it.id).collect(), vec![output]);
                self.run_now(&witnessed(body, [key(role, 0).public()]))?;
            }
        }
        Ok(())
    }
}
