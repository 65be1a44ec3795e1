//! Swaps and reservations in two assets, among the firm's own addresses and with an outsider.

use headwater_book::*;
use headwater_format::{Address, Asset, Body, Entry, EntryId, Link, Offer, Offered, Price};

use super::head::witnessed;
use super::world::{World, key, outsider};
use crate::Verdict;

const ASSETS: [Asset; 2] = [Asset::COIN, Asset(1)];

impl World {
    pub fn trade(&mut self) -> Verdict {
        if self.head.links_from.is_none() || self.head.max_entries < 1000 {
            return Ok(());
        }
        let recent = self.dice.pick(self.invoices.offers.iter().rev().take(4)).copied();
        let order = match recent.filter(|_| self.dice.percent(60)) {
            Some(offered) => self.draw_ending(offered),
            None => self.draw_offer(),
        };
        match order {
            Some(order) if order.from == outsider("trader") => self.act_as_trader(&order),
            Some(mut order) => {
                let id = self.open_invoice();
                (order.from, order.output.reference) =
                    (self.invoices.origin(order.from), id.clone().into());
                let invoice = self.invoices.all.get_mut(&id).expect("it is open");
                // One that must wait for its offer to lapse has no limit.
                let limit = invoice.valid_until.filter(|_| order.first_height().is_none());
                invoice.valid_until = limit.into_iter().chain(order.last_height()).min();
                (invoice.orders, invoice.is_bulk) = (vec![order], false);
                self.ask_about(&id)
            }
            None => Ok(()),
        }
    }

    fn any_side(&mut self) -> Address {
        if self.dice.percent(30) { outsider("trader") } else { self.any_address() }
    }

    fn draw_offer(&mut self) -> Option<Order> {
        let (address, taker, at) = (self.any_side(), self.any_side(), self.dice.index(2));
        let money = Entry { amount: self.dice.up_to(100), address, asset: ASSETS[at] };
        let price = Price { asset: ASSETS[1 - at], amount: self.dice.within(2..=100) };
        if self.dice.percent(70) {
            self.head.deposit(Entry { amount: 3 * money.amount, ..money });
            self.head.deposit(Entry { amount: price.amount, address: taker, asset: price.asset });
            self.want_round();
        }
        let until = self.dice.percent(70).then(|| self.head.height + self.dice.within(1..=8));
        let offer = Offer { taker, price: self.dice.percent(60).then_some(price), until };
        Order::offering(money, offer, Vec::new()).ok()
    }

    fn draw_ending(&mut self, mut offered: Offered) -> Option<Order> {
        let kind = self.dice.one_of(&match offered.offer.price {
            Some(_) => [Kind::Accept, Kind::Accept, Kind::Decline, Kind::Retract],
            None => [Kind::Capture, Kind::Capture, Kind::Release, Kind::Retract],
        });
        if self.dice.percent(10) {
            offered.offer.price.iter_mut().for_each(|it| it.amount -= 1);
        }
        let part = (kind == Kind::Capture).then(|| self.dice.up_to(offered.amount));
        Order::ending(offered, kind, part, Vec::new()).ok()
    }

    /// It races the firm's wallets, and has no wallet itself.
    fn act_as_trader(&mut self, order: &Order) -> Verdict {
        let (own, amount) = (order.from, order.cost());
        let mut inputs: Vec<EntryId> = order.takes.iter().map(|it| it.entry).collect();
        if amount > 0 {
            self.head.deposit(Entry { amount, address: own, asset: order.output.asset });
            self.run_round(&[])?;
            let coins = self.head.entries(order.pocket());
            inputs.extend(coins.iter().find(|it| it.amount == amount).map(|it| it.id));
        }
        let link = Link::new(own, own, Vec::new()).taking(order.takes.as_deref().copied());
        let body =
            link.into_body(self.head.id, self.head.record(own).last, inputs, order.outputs());
        let body =
            Body { valid_from: order.first_height(), valid_until: order.last_height(), ..body };
        self.run_now(&witnessed(body, [key("trader", 0).public()])).map(drop)
    }
}

/// Whether a link that takes an offer gives each side its due, and nobody else anything.
pub fn has_both_legs(body: &Body, from: Address, offered: &Offered) -> bool {
    let (first, money) = (body.outputs[0].entry(), offered.money());
    let due = match offered.offer.price {
        _ if first == money => None,
        Some(_) => Some(Entry { address: from, ..money }),
        None => Some(Entry { amount: money.amount.saturating_sub(first.amount), ..money }),
    };
    body.outputs[1..].iter().map(|it| it.entry()).eq(due.filter(|it| it.amount > 0))
}
