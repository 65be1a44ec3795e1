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
