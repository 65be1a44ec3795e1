//! Makers and takers of offers, who race each other and try every way to cheat.

use headwater_format::{Address, Body, Entry, Link, Offer, Offered, Output, Price, encode};

use super::{Coin, Wallets};

const MOST_OPEN_OFFERS: usize = 6;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Cheat {
    Underpay,
    WithdrawThePrice,
    TakeItsTwinToo,
    OutlastIt,
    BeAStranger,
}

impl Wallets<'_> {
    pub(super) fn trade(&mut self) -> Vec<Vec<Vec<u8>>> {
        let offers = &self.snapshot.offers;
        let is_enough = self.dice.index(MOST_OPEN_OFFERS) <= offers.len();
        let transfers = match self.dice.pick(offers).filter(|_| is_enough) {
            None => [self.make_offers(), None],
            Some((id, &offer)) => {
                let offered = (*id, self.snapshot.entries[id]);
                let taken_back = self.dice.percent(50).then(|| self.take_back(offered, offer));
                [self.take(offered, offer), taken_back]
            }
        };
        transfers.into_iter().flatten().map(|it| vec![it]).collect()
    }

    /// Two with the same terms.
    fn make_offers(&mut self) -> Option<Vec<u8>> {
        let (id, stock) = self.coin_where(|it| it.amount > 1)?;
        let (asset, height) = (self.cast.any_asset(self.dice), self.snapshot.header.ledger_height);
        let price =
            self.dice.percent(70).then(|| Price { asset, amount: self.dice.within(2..=500) });
        let until = self.dice.percent(80).then(|| height + self.dice.up_to(12));
        let offer = Offer { taker: self.dice.one_of(&self.cast.addresses), price, until };
        let planted_at = self.dice.percent(5).then(|| self.dice.one_of(&self.cast.addresses));
        let offered = |amount| Output {
            offer: Some(offer.into()),
            ..Entry { amount, address: planted_at.unwrap_or(stock.address), ..stock }.into()
        };
        let halves = [stock.amount / 2, stock.amount.div_ceil(2)];
        Some(self.link_from(stock.address, Body::new(vec![id], halves.map(offered).into())))
    }

    fn take(&mut self, (id, offered): Coin, offer: Offer) -> Option<Vec<u8>> {
        use Cheat::*;
        let cheats = [Underpay, WithdrawThePrice, TakeItsTwinToo, OutlastIt, BeAStranger];
        let cheat = self.dice.percent(50).then(|| self.dice.one_of(&cheats));
        let taker = match cheat {
            Some(BeAStranger) => self.dice.one_of(&self.cast.addresses),
            _ => offer.taker,
        };
        let mut coins = vec![(id, offered)];
        let (from, due) = match offer.price {
            Some(_) if self.dice.percent(20) => (0, offered.amount),
            Some(Price { asset, amount }) => {
                coins.push(self.coin_where(|it| {
                    (it.address, it.asset) == (taker, asset) && it.amount >= amount
                })?);
                (1, amount - u64::from(cheat == Some(Underpay)))
            }
            None => (0, self.dice.within(0..=offered.amount)),
        };
        let twin = self.snapshot.offers.iter().find(|(other, it)| **other != id && **it == offer);
        let twin = twin.filter(|_| cheat == Some(TakeItsTwinToo));
        coins.extend(twin.map(|(id, _)| (*id, self.snapshot.entries[id])));
        coins[from].1.amount -= due;
        let paid = Entry { amount: due, address: offered.address, asset: coins[from].1.asset };
        let paid = Output { to_main_ledger: cheat == Some(WithdrawThePrice), ..paid.into() };
        let kept = coins.iter().map(|(_, it)| Entry { address: taker, ..*it }.into());
        let outputs = [paid].into_iter().chain(kept).filter(|it| it.amount > 0).collect();
        let valid_until =
            offer.until.map(|until| until + if cheat == Some(OutlastIt) { 300 } else { 0 });
        let body = Body::new(coins.iter().map(|it| it.0).collect(), outputs);
        Some(self.link_from(taker, Body { valid_until, ..body }))
    }

    fn take_back(&mut self, offered @ (id, entry): Coin, offer: Offer) -> Vec<u8> {
        let valid_from = offer.until.filter(|_| self.dice.percent(70)).map(|until| until + 1);
        let body = Body { valid_from, ..Body::new(vec![id], vec![entry.into()]) };
        match self.dice.percent(15) {
            true => encode(&self.sign(body, &[offered])),
            false => self.link_from(entry.address, body),
        }
    }

    /// As from a member, which may lie.
    fn terms_told_of(&mut self, body: &Body) -> Option<Offered> {
        let id = *body.inputs.first()?;
        let truth =
            Offered::new(id, *self.snapshot.entries.get(&id)?, *self.snapshot.offers.get(&id)?);
        Some(Offered { amount: truth.amount + u64::from(self.dice.percent(10)), ..truth })
    }

    fn link_from(&mut self, from: Address, body: Body) -> Vec<u8> {
        let book = self.snapshot.record(from).book.unwrap_or(from.account());
        let (head, last) = (self.snapshot.header.head, self.snapshot.record(book).last);
        let link = Link::new(book, from, self.dice.any().to_le_bytes().into());
        let link = link.taking(self.terms_told_of(&body));
        let Body { inputs, outputs, valid_from, valid_until, .. } = body;
        let body = Body { valid_from, valid_until, ..link.into_body(head, last, inputs, outputs) };
        let signers = [book, from].map(|it| self.snapshot.record(it).key.unwrap_or(it.owner));
        encode(&body.sign(signers.map(|key| self.cast.secret(key))))
    }
}
