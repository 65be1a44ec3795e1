//! Links and `Rekey`s. Their senders heed no binding, so some are refused.

use headwater_format::{Address, Body, Link, Rekey, encode};

use super::{Coin, Wallets, first_output};

impl Wallets<'_> {
    /// One of the two addresses that have an account key. The first is the usual book.
    fn desk(&mut self) -> Address {
        let addresses = &self.cast.addresses;
        addresses[addresses.len() - 2 + usize::from(self.dice.percent(25))]
    }

    fn coin_at(&mut self, account: Address) -> Option<Coin> {
        self.coin_where(|it| account.covers(&it.address))
    }

    /// Each spends what the one before paid, or has no money.
    pub fn links(&mut self) -> Vec<Vec<u8>> {
        let (book, mut coin) = (self.desk(), self.any_coin());
        let (mut last, mut chain) = (self.snapshot.record(book).last, Vec::new());
        for _ in 0..self.dice.within(1..=4) {
            let spent = coin.take_if(|_| self.dice.percent(70));
            let Body { inputs, mut outputs, .. } =
                spent.map_or(Body::new(Vec::new(), Vec::new()), |spent| self.body(&[spent]));
            let from = spent.map_or(book, |(_, entry)| entry.address);
            let note = self.dice.any();
            // A list takes a whole entry out of the head, so there must be some to spare.
            let is_list =
                note.is_multiple_of(8) && outputs.len() > 1 && self.snapshot.entries.len() > 8;
            outputs.iter_mut().for_each(|it| it.to_main_ledger = is_list);
            let link = Link::new(book, from, note.to_le_bytes().into());
            let body = link.into_body(self.snapshot.header.head, last, inputs, outputs);
            let signers = [book, from].map(|it| self.snapshot.record(it).key.unwrap_or(it.owner));
            let link = body.sign(signers.map(|key| self.cast.secret(key)));
            (last, coin) =
                (link.id(), spent.map(|_| first_output(&link)).or(coin).filter(|_| !is_list));
            chain.push(encode(&link));
        }
        chain
    }

    pub(super) fn rekey(&mut self) -> Vec<Vec<Vec<u8>>> {
        let (account, key, book) =
            (self.desk(), self.dice.one_of(&self.cast.desk_keys), self.desk());
        let (key, book) =
            (self.dice.percent(90).then_some(key), self.dice.percent(40).then_some(book));
        let rekeys = self.snapshot.record(account).rekeys;
        let body = Rekey { account, key, book }.into_body(self.snapshot.header.head, rekeys);
        let payment = self.coin_at(account).map(|coin| encode(&self.pay(&[coin])));
        vec![vec![encode(&body.sign([self.cast.secret(account.owner)]))], Vec::from_iter(payment)]
    }

    pub(super) fn by_first_key(&mut self) -> Vec<Vec<u8>> {
        let account = self.desk();
        let Some(coin) = self.coin_at(account) else { return Vec::new() };
        vec![encode(&self.body(&[coin]).sign([self.cast.secret(self.cast.desk_keys[0])]))]
    }
}
