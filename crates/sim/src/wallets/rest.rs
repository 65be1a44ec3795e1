//! After the calm, all wallets pay side by side. Then they have nothing to do.

use headwater_book::*;

use super::world::{SECOND_US, World};
use crate::Verdict;

impl World {
    pub fn come_to_rest(&mut self) -> Verdict {
        let wallets = 0..self.wallets.len();
        wallets.clone().skip(1).for_each(|it| self.start(it, Role::Service, self.signers.clone()));
        let mut ids: Vec<_> = (0..3).map(|_| self.open_invoice()).collect();
        ids.extend(self.dice.pick(self.invoices.all.keys()).cloned());
        self.await_final(wallets.clone(), ids)?;
        if self.head.settled.is_some() {
            return Ok(());
        }
        self.spend_as_owner();
        self.pay_in();
        self.head.pay_out();
        self.run_us(5 * SECOND_US)?;

        let written = |world: &Self| {
            let writes = world.wallets.iter().map(|it| it.disk.0.borrow().writes);
            (world.hoard.len(), writes.sum::<u64>())
        };
        let before = written(self);
        self.run_us(2 * SECOND_US)?;
        require!(W3, written(self).0 == before.0, "idle wallets go on signing");
        require!(W3, written(self).1 == before.1, "idle wallets go on writing their journals");
        wallets.into_iter().try_for_each(|it| self.check_funds(it))
    }

    /// A wallet with no journal cancels an order that is older than history, while one that has missed
    /// nothing gets it.
    pub fn give_up_an_order(&mut self) -> Verdict {
        let (id, last) = (self.open_invoice(), self.wallets.len() - 1);
        if self.dice.percent(30) {
            self.request(0, self.order_for(0, &id, 0))?;
        }
        self.run_us(4 * SECOND_US)?;
        let other = self.open_invoice();
        self.await_final(0..1, vec![other])?;
        self.head.gone_through = self.head.saved();
        self.wallets[last].disk = self.new_disk();
        self.start(last, Role::Service, self.signers.clone());
        let cancellation = Request { action: Action::Cancel, ..self.order_for(last, &id, 0) };
        self.request(last, cancellation)?;
        let pause_us = self.dice.up_to(2 * SECOND_US);
        self.run_us(pause_us)?;
        self.await_final(0..last + 1, vec![id.clone()])?;
        let invoice = &self.invoices.all[&id];
        let paths = [
            "wallet: a fresh wallet stops an order in time",
            "wallet: a fresh wallet stops an order too late",
        ];
        self.paths.reach_if(invoice.is_stopped, paths[usize::from(invoice.paid.is_some())]);
        Ok(())
    }

    fn check_funds(&mut self, wallet: usize) -> Verdict {
        let orders = self.invoices.all.values().flat_map(|it| &it.orders);
        let addresses: std::collections::BTreeSet<_> =
            orders.map(|it| self.invoices.present(it.from)).collect();
        let listing = self.engine(wallet).next_listing();
        self.await_that("a balance is never known", |world| {
            let engine = world.engine(wallet);
            Ok(addresses.iter().filter(|it| !engine.refresh_funds(**it, listing)).count() == 0)
        })?;
        for address in addresses {
            let has = u128::from(self.head.balance(address));
            let said = self.engine(wallet).funds(address).available;
            require!(W2, said == Some(has), "an address has {has}, and is said to have {said:?}");
        }
        Ok(())
    }
}
