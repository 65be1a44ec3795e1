//! Callers, who make orders and ask about them at any wallet.

use headwater_book::*;
use headwater_format::{Address, Output};

use super::invoices::Invoice;
use super::world::{World, outsider};
use crate::Verdict;

const SUB_ACCOUNTS: [u32; 5] = [0, 0, 0, 1, u32::MAX];

impl World {
    /// One of the firm's, as it is now.
    pub fn any_address(&mut self) -> Address {
        let account = self.signers[self.dice.index(self.signers.len())].address;
        let has_subs = self.head.links_from.is_some();
        account.sub_account(if has_subs { self.dice.one_of(&SUB_ACCOUNTS) } else { 0 })
    }

    pub fn pay_in(&mut self) {
        let (address, amount) = (self.any_address(), self.dice.up_to(5000));
        self.deposit(address, amount);
    }

    pub fn open_invoice(&mut self) -> String {
        let (id, from) = (format!("invoice-{}", self.invoices.all.len()), self.any_address());
        let to_main_ledger = self.dice.percent(15);
        let payee = if !to_main_ledger && self.dice.percent(10) {
            self.any_address()
        } else {
            outsider("payee")
        };
        let amount = self.dice.one_of(&[5, 20, 20, 20, 100, 2000]);
        let output = Output {
            reference: id.clone().into(),
            to_main_ledger,
            ..Output::new(self.dice.up_to(amount), payee)
        };
        let expires = self.head.links_from.is_some() && self.dice.percent(15);
        let mut invoice = Invoice::default();
        invoice.orders.push(Order::new(self.invoices.origin(from), output));
        invoice.created_at_ms =
            self.dice.percent(70).then(|| self.wall_ms() + self.dice.one_of(&[0, 0, 0, 2000]));
        invoice.valid_until = expires.then(|| self.head.height + self.dice.within(0..=3));
        invoice.is_bulk = to_main_ledger && self.is_diverse && self.dice.percent(50);
        self.invoices.open(id.clone(), invoice);
        id
    }

    /// A look, if the wallet lists no address of the order's account.
    pub fn order_for(&self, wallet: usize, id: &str, order: usize) -> Request {
        let Invoice { orders, created_at_ms, valid_until, is_bulk, .. } = &self.invoices.all[id];
        let Order { from, output, takes } = orders[order].clone();
        let mut listed =
            self.wallets[wallet].signers.iter().map(|it| it.address.sub_account(from.number));
        let from = listed.find(|it| self.invoices.origin(*it) == from);
        // An offer names its sides exactly.
        let is_named = |it: &Address| *it == self.invoices.present(self.invoices.origin(*it));
        let from = from.filter(|it| is_named(it) || !self.invoices.all[id].is_trade());
        let action = from.map_or(Action::Look, |from| Action::Pay(Order { from, output, takes }));
        Request {
            id: id.into(),
            action,
            created_at_ms: *created_at_ms,
            valid_until: *valid_until,
            is_bulk: *is_bulk,
            token: None,
            senders: Vec::new(),
            arrived_ms: Some(self.wall_ms()),
            only_asks: false,
            is_lone: IdHash::of(id).0[0].is_multiple_of(2),
        }
    }

    pub fn ask_about(&mut self, id: &str) -> Verdict {
        let (wallet, from) = (self.dice.index(self.wallets.len()), self.any_address());
        let from = self.invoices.origin(from);
        let is_trade = self.invoices.all[id].is_trade();
        let orders = &mut self.invoices.all.get_mut(id).expect("it is open").orders;
        if self.dice.percent(4) && !self.invoices.keeps_promises && !is_trade {
            orders.push(Order { from, ..orders[0].clone() });
        }
        let order = self.dice.index(orders.len());
        let mut request = self.order_for(wallet, id, order);
        match self.dice.index(12) {
            0 if !self.wallets[wallet].is_command => request.action = Action::Cancel,
            1 => request.action = Action::Look,
            2 => (request.action, request.created_at_ms) = (Action::Look, None),
            _ => {}
        }
        let reply = self.request(wallet, request.clone())?;
        // A caller who is refused may try a newer date, which this wallet must ignore.
        if matches!(
            (reply, &request.action),
            (Some(Err(Refusal::HistoryGone { .. })), Action::Pay(_))
        ) && request.created_at_ms.is_some()
        {
            self.request(
                wallet,
                Request { created_at_ms: Some(self.wall_ms() + 2000), ..request },
            )?;
        }
        Ok(())
    }

    pub fn ask_again(&mut self) -> Verdict {
        let ids: Vec<_> = self.invoices.all.keys().cloned().collect();
        self.dice.pick(ids).map_or(Ok(()), |id| self.ask_about(&id))
    }

    pub fn send_batch(&mut self) -> Verdict {
        let (wallet, count) = (self.dice.index(self.wallets.len()), self.dice.up_to(12));
        let ids: Vec<_> = (0..count).map(|_| self.open_invoice()).collect();
        if self.is_diverse && self.dice.percent(50) {
            let from = self.invoices.all[&ids[0]].orders[0].from;
            for id in &ids {
                let invoice = self.invoices.all.get_mut(id).expect("it is open");
                let output = Output {
                    to_main_ledger: true,
                    address: outsider("payee"),
                    ..invoice.orders[0].output.clone()
                };
                (invoice.orders[0], invoice.is_bulk) = (Order::new(from, output), true);
            }
        }
        let requests: Vec<_> = ids.iter().map(|id| self.order_for(wallet, id, 0)).collect();
        match self.dice.percent(50) {
            true => self.request_whole(wallet, requests),
            false => requests.into_iter().try_for_each(|it| self.request(wallet, it).map(drop)),
        }
    }
}
