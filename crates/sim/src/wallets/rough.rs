//! What happens only in rough worlds: disks refuse writes, connections break, money comes in heaps,
//! and callers send an id to every wallet at once.

use headwater_book::order_log;

use super::Story;
use super::thief::is_besieged;
use super::world::SECOND_US;
use crate::Verdict;

/// Tests replay some of the first million seeds for what they once found. None of those is rough.
pub fn is_rough(seed: u64) -> bool {
    seed % 8 == 7 || (seed >= 1_000_000 && seed % 2 == 1 && !is_besieged(seed))
}

/// Nor is any seed that a test replays among these.
pub fn is_diverse(seed: u64) -> bool {
    [0, 6, 7, 9, 10, 12, 13, 14, 15, 16, 17, 24, 25, 28, 31].contains(&(seed % 32))
        && !is_besieged(seed)
}

impl Story {
    pub(super) fn roughen(&mut self) -> Verdict {
        let world = &mut self.world;
        let wallet = world.dice.index(world.wallets.len());
        if world.wallets[wallet].engine.is_none() {
            if world.dice.percent(50) {
                world.wallets[wallet].disk.0.borrow_mut().lose_power(&mut world.dice);
            }
            self.restart(wallet);
            return Ok(());
        }
        match world.dice.index(20) {
            0 | 1 => {
                let failure = (world.dice.index(4), world.dice.percent(50));
                world.wallets[wallet].disk.0.borrow_mut().failure = Some(failure);
            }
            2 => world.reconnect(wallet),
            3 if !world.wallets[wallet].is_command => match world.engine(wallet).save() {
                Ok(tasks) => {
                    let orders = order_log::commit(world.head.id, 0, &tasks);
                    world.wallets[wallet].disk.0.borrow_mut().orders = orders;
                    world.wallets[wallet].commits = 1;
                }
                Err(error) => world.stop_for(wallet, &error),
            },
            4 if world.head.max_entries > 1000 && world.dice.percent(20) => {
                let address = world.any_address();
                (0..140).for_each(|amount| world.deposit(address, 1 + amount));
            }
            5 => world.silent_until_us = world.agenda.now_us() + world.dice.up_to(8 * SECOND_US),
            6..9 => {
                let id = world.open_invoice();
                let order = &world.invoices.all[&id].orders[0];
                let all = world.head.balance(world.invoices.present(order.from));
                if all > 0 && world.dice.percent(30) {
                    world.invoices.all.get_mut(&id).expect("it is open").orders[0].output.amount =
                        all;
                }
                for wallet in 0..world.wallets.len() {
                    world.request(wallet, world.order_for(wallet, &id, 0))?;
                }
            }
            _ => {}
        }
        Ok(())
    }
}
