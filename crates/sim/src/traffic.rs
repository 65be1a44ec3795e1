//! What clients send: mostly payments, and every kind of mistake.

mod accounts;
mod offers;

use headwater_format::{Address, Body, Entry, EntryId, Output, Transfer, encode};

use crate::cast::Cast;
use crate::dice::Dice;
use crate::model::Snapshot;

/// Above this many entries payments merge, so that the state stays small.
const ROOMY_ENTRIES: usize = 24;

pub type Coin = (EntryId, Entry);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Errand {
    Pay,
    /// Each spends the output of the one before, on one connection.
    Chain,
    /// Enough to be checked in batches, away from the member's thread.
    LongChain,
    /// Two spends of one entry, for two members.
    Rivals,
    /// The same bytes, for two members.
    Twice,
    Withdraw,
    /// One id with a false signature, and then with a true one.
    ForgedThenGood,
    /// Truly signed, by a key that does not own the input.
    Theft,
    Unbalanced,
    Malformed,
    Garbage,
    /// Valid for a block or two at most, or already over.
    ShortLived,
    Early,
    ToSubAccount,
    /// Links that are signed ahead, on one connection.
    Links,
    /// Two such chains behind one tip, for two members.
    RivalLinks,
    /// For one member, and a payment by the key that it replaces for another.
    Rekey,
    /// Signed by the key in the address, whatever has become of it.
    FirstKey,
    /// An offer, or a race of its taker against its maker, for two members. Either may cheat.
    Trade,
}

impl Errand {
    pub fn draw(dice: &mut Dice) -> Self {
        use Errand::*;
        match dice.index(13) {
            0 if dice.percent(2) => LongChain,
            0..4 => Pay,
            4..8 => dice.one_of(&[Chain, Rivals, Twice, Withdraw]),
            10.. => dice.one_of(&[ToSubAccount, Links, Links, RivalLinks, Rekey, FirstKey]),
            _ => dice.one_of(&[
                ForgedThenGood,
                Theft,
                Unbalanced,
                Malformed,
                Garbage,
                ShortLived,
                Early,
            ]),
        }
    }
}

pub struct Wallets<'a> {
    pub cast: &'a Cast,
    pub snapshot: &'a Snapshot,
    pub dice: &'a mut Dice,
}

impl Wallets<'_> {
    /// One list of encoded transfers for each member to be asked.
    pub fn run(&mut self, errand: Errand) -> Vec<Vec<Vec<u8>>> {
        let Some(coin) = self.any_coin() else { return Vec::new() };
        let mut coins = vec![coin];
        if self.snapshot.entries.len() > ROOMY_ENTRIES {
            coins.extend(
                (0..2)
                    .filter_map(|_| self.any_coin())
                    .filter(|other| *other != coin && other.1.asset == coin.1.asset),
            );
            coins.dedup();
        }
        let (mut body, height) = (self.body(&coins), self.snapshot.header.ledger_height);
        match errand {
            Errand::Withdraw if body.outputs.len() > 1 => body.outputs[0].to_main_ledger = true,
            Errand::ToSubAccount => body.outputs[0].address.number = self.dice.within(1..=3) as u32,
            Errand::Links => return vec![self.links()],
            Errand::RivalLinks => return vec![self.links(), self.links()],
            Errand::Trade => return self.trade(),
            Errand::Rekey => return self.rekey(),
            Errand::FirstKey => return vec![self.by_first_key()],
            Errand::Unbalanced => body.outputs[0].amount += 1,
            Errand::Malformed => body.fee = 1,
            Errand::ShortLived => {
                body.valid_until = Some((height + self.dice.within(0..=3)).saturating_sub(1));
                body.valid_from = Some(height.saturating_sub(1));
            }
            Errand::Early => {
                (body.valid_from, body.valid_until) = (Some(height + self.dice.up_to(20)), None);
            }
            _ => {}
        }
        let transfer = self.sign(body, &coins);
        let bytes = encode(&transfer);
        match errand {
            Errand::Chain => vec![self.chain(transfer, 3)],
            Errand::LongChain => vec![self.chain(transfer, 300)],
            Errand::Rivals => vec![vec![bytes], vec![encode(&self.pay(&coins))]],
            Errand::Twice => vec![vec![bytes.clone()], vec![bytes]],
            Errand::ForgedThenGood => vec![vec![encode(&forged(transfer))], vec![bytes]],
            Errand::Theft => vec![vec![encode(&transfer.body.sign([&self.cast.firms[0].fuel]))]],
            Errand::Garbage => vec![vec![bytes[..self.dice.index(bytes.len())].to_vec()]],
            _ => vec![vec![bytes]],
        }
    }

    pub fn any_coin(&mut self) -> Option<Coin> {
        self.coin_where(|_| true)
    }

    /// Never an offer.
    fn coin_where(&mut self, is_wanted: impl Fn(&Entry) -> bool) -> Option<Coin> {
        let (all, offers) = (self.snapshot.entries.iter(), &self.snapshot.offers);
        let wanted = all.filter(|(id, entry)| !offers.contains_key(id) && is_wanted(entry));
        self.dice.pick(wanted).map(|(id, entry)| (*id, *entry))
    }

    pub fn pay(&mut self, coins: &[Coin]) -> Transfer {
        let body = self.body(coins);
        self.sign(body, coins)
    }

    /// Moves the first output of `parent`, or else any entry, whole. Expires after height `last`.
    pub fn pass_on_until(&mut self, parent: Option<&Transfer>, last: u64) -> Option<Transfer> {
        let coin = parent.map(first_output).or_else(|| self.any_coin())?;
        let body = Body::new(vec![coin.0], vec![coin.1.into()]);
        Some(self.sign(Body { valid_until: Some(last), ..body }, &[coin]))
    }

    /// Pays part of `coins` to anyone, and the change back.
    pub fn body(&mut self, coins: &[Coin]) -> Body {
        let total: u64 = coins.iter().map(|(_, entry)| entry.amount).sum();
        let paid = self.dice.within(1..=total);
        let payee: Address = self.dice.one_of(&self.cast.addresses);
        let mut outputs = vec![Output::new(paid, payee)];
        outputs.extend((paid < total).then(|| Output::new(total - paid, coins[0].1.address)));
        outputs.iter_mut().for_each(|output| output.asset = coins[0].1.asset);
        outputs[0].reference = self.dice.any().to_le_bytes().to_vec();
        let mut body = Body::new(coins.iter().map(|(id, _)| *id).collect(), outputs);
        if self.dice.percent(70) {
            let height = self.snapshot.header.ledger_height;
            (body.valid_from, body.valid_until) = (Some(height), Some(height + 300));
        }
        body
    }

    pub fn sign(&mut self, body: Body, coins: &[Coin]) -> Transfer {
        let mut keys: Vec<_> = coins.iter().map(|(_, entry)| entry.address).collect();
        keys.dedup();
        let by_owner = self.dice.percent(30);
        let key =
            |at: &Address| self.snapshot.record(*at).key.filter(|_| !by_owner).unwrap_or(at.owner);
        body.sign(keys.iter().map(|address| self.cast.secret(key(address))))
    }

    fn chain(&mut self, mut link: Transfer, most_links: u64) -> Vec<Vec<u8>> {
        let mut chain = vec![encode(&link)];
        for _ in 0..self.dice.within(1..=most_links) {
            link = self.pay(&[first_output(&link)]);
            chain.push(encode(&link));
        }
        chain
    }
}

fn first_output(transfer: &Transfer) -> Coin {
    (EntryId::of_output(transfer.id(), 0), transfer.body.outputs[0].entry())
}

pub fn forged(mut transfer: Transfer) -> Transfer {
    transfer.witnesses[0].signature.0[40] ^= 1;
    transfer
}
