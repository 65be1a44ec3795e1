//! What an id is to do, and what that asks of its link.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Address, Asset, Body, Entry, EntryId, Offer, Offered, Output, TransferId};
use headwater_mutants::mutant;
use serde::{Deserialize, Serialize};

/// What was asked for. A resend must match all of it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Order {
    /// An account or a sub-account.
    pub from: Address,
    /// The link's first. Any other follows from it.
    pub output: Output,
    pub takes: Option<Box<Offered>>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Payment,
    Withdrawal,
    /// Makes one side of a swap.
    Offer,
    Reservation,
    /// The taker pays a swap's price, or gives the offer back.
    Accept,
    Decline,
    /// The taker keeps some of a reservation, or none.
    Capture,
    Release,
    /// The maker takes either back.
    Retract,
}

/// One address's money in one asset.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Pocket {
    pub address: Address,
    pub asset: Asset,
}

impl Pocket {
    pub fn of_coin(address: Address) -> Self {
        Self { address, asset: Asset::COIN }
    }
}

impl Kind {
    pub fn ends_an_offer(self) -> bool {
        !matches!(self, Self::Payment | Self::Withdrawal | Self::Offer | Self::Reservation)
    }
}

impl Order {
    /// One that takes no offer.
    pub fn new(from: Address, output: Output) -> Self {
        Self { from, output, takes: None }
    }

    /// One that sets `money` aside at its own address.
    pub fn offering(money: Entry, offer: Offer, reference: Vec<u8>) -> Result<Self, &'static str> {
        match offer.price {
            _ if offer.taker == money.address => Err("an offer must be to another address"),
            Some(price) if price.asset == money.asset => Err("the price must be in another asset"),
            None if offer.until.is_none() => {
                Err("a reservation needs `until`, the height at which it lapses")
            }
            _ if offer.until == Some(u64::MAX) => Err("that `until` would never pass"),
            _ => Ok(Self::new(
                money.address,
                Output { reference, offer: Some(offer.into()), ..money.into() },
            )),
        }
    }

    /// One that ends `offered`. A capture keeps `part` of it, or else all.
    pub fn ending(
        offered: Offered,
        kind: Kind,
        part: Option<u64>,
        reference: Vec<u8>,
    ) -> Result<Self, &'static str> {
        let (money, taker) = (offered.money(), offered.offer.taker);
        let (from, first) = match (kind, offered.offer.price) {
            _ if taker == money.address => Err("no offer has its maker as its taker")?,
            (Kind::Capture, None) => match part.unwrap_or(money.amount) {
                amount if amount <= money.amount => {
                    (taker, Entry { amount, address: taker, ..money })
                }
                _ => Err("a capture takes at most what is reserved")?,
            },
            (Kind::Capture | Kind::Release, Some(_)) => {
                Err("that offer has a price: accept or decline it")?
            }
            (Kind::Accept | Kind::Decline, None) => {
                Err("that is a reservation: capture or release it")?
            }
            _ if part.is_some() => Err("only a capture takes an amount")?,
            // Feeds and statements could not tell its two legs from change.
            (Kind::Accept, Some(price)) if price.asset == money.asset => {
                Err("that offer's price is in its own asset, so it is no swap: decline it")?
            }
            (Kind::Accept, Some(price)) => {
                (taker, Entry { amount: price.amount, asset: price.asset, ..money })
            }
            (Kind::Decline | Kind::Release, _) => (taker, money),
            (Kind::Retract, _) => (money.address, money),
            _ => Err("that ends no offer")?,
        };
        if first.amount == 0 || money.amount == 0 {
            return Err("an amount must be above zero");
        }
        Ok(Self { from, output: Output { reference, ..first.into() }, takes: Some(offered.into()) })
    }

    /// What a link has done for the id at this place in its note. No order matches one that pays nothing, or diverts an offer's money.
    pub fn done_by(body: &Body, at: usize) -> Option<Self> {
        let link = body.link()?;
        let order = |output: &Output| Self {
            from: link.from,
            output: output.clone(),
            takes: link.takes.clone(),
        };
        let is_whole = |it: &Self| {
            it.takes.is_none() || it.outputs() == body.outputs || mutant("wallet-reads-one-leg")
        };
        let order = body
            .outputs
            .get(at)
            .filter(|_| at == 0 || body.view().makes_list())
            .map(order)
            .filter(is_whole);
        Some(order.unwrap_or_else(|| Self::new(link.from, Output::new(0, link.from))))
    }

    pub fn kind(&self) -> Kind {
        let Some(offered) = &self.takes else {
            return match &self.output.offer {
                Some(offer) if offer.price.is_some() => Kind::Offer,
                Some(_) => Kind::Reservation,
                None if self.output.to_main_ledger => Kind::Withdrawal,
                None => Kind::Payment,
            };
        };
        match (offered.offer.price, self.output.entry() == offered.money()) {
            _ if self.from == offered.maker => Kind::Retract,
            (Some(_), false) => Kind::Accept,
            (Some(_), true) => Kind::Decline,
            (None, false) => Kind::Capture,
            (None, true) => Kind::Release,
        }
    }

    /// The offer that it takes, or that it made as the link `saved`.
    pub fn offered(&self, saved: Option<TransferId>) -> Option<Offered> {
        let made = || self.output.head_entry().offered(EntryId::of_output(saved?, 0));
        if self.output.offer.is_some() { made() } else { self.takes.as_deref().copied() }
    }

    pub fn pocket(&self) -> Pocket {
        Pocket { address: self.from, asset: self.output.asset }
    }

    /// What it takes out of that.
    pub fn cost(&self) -> u64 {
        if self.takes.is_none() || self.kind() == Kind::Accept { self.output.amount } else { 0 }
    }

    pub fn outputs(&self) -> Vec<Output> {
        if self.takes.is_none() {
            return vec![self.output.clone()];
        }
        let second = self.takes.as_ref().map(|it| it.money()).and_then(|money| match self.kind() {
            Kind::Accept => Some(Entry { address: self.from, ..money }),
            Kind::Capture => {
                Some(Entry { amount: money.amount.checked_sub(self.output.amount)?, ..money })
            }
            _ => None,
        });
        let with_reference =
            |it: Entry| Output { reference: self.output.reference.clone(), ..it.into() };
        [self.output.clone()]
            .into_iter()
            .chain(second.filter(|it| it.amount > 0).map(with_reference))
            .collect()
    }

    /// An offer binds its maker until just before this height.
    pub fn first_height(&self) -> Option<u64> {
        let offered = self.takes.as_ref().filter(|it| it.maker == self.from)?;
        Some(offered.offer.until?.saturating_add(1))
    }

    /// After this height, the offer that it makes or takes has lapsed.
    pub fn last_height(&self) -> Option<u64> {
        let taken = self.takes.as_ref().filter(|it| it.maker != self.from).map(|it| &it.offer);
        taken.or(self.output.offer.as_deref())?.until
    }

    /// Whether it cannot be done as ordered, now that its account is at `present`. An offer names its
    /// sides exactly.
    pub fn is_void_at(&self, present: Address) -> bool {
        let has_offer = self.takes.is_some() || self.output.offer.is_some();
        self.pays_replaced_owner(present) || (has_offer && present != self.from)
    }

    /// That key may be a thief's.
    fn pays_replaced_owner(&self, present: Address) -> bool {
        self.output.to_main_ledger
            && self.output.address == Address::owner_only(self.from.owner)
            && present.owner != self.from.owner
    }
}

#[test]
fn an_offer_that_no_wallet_would_make_can_be_declined_and_not_accepted() {
    use headwater_format::{Price, SecretKey};
    let [maker, taker] = [(); 2].map(|()| Address::owner_only(SecretKey::generate().public()));
    let (asset, entry) = (Asset(1), EntryId([1; 32]));
    let offer = Offer { taker, price: Some(Price { asset, amount: 100 }), until: None };
    let offered = Offered { entry, maker, asset, amount: 30, offer };
    assert!(Order::offering(offered.money(), offer, Vec::new()).is_err());
    assert!(Order::ending(offered, Kind::Accept, None, Vec::new()).is_err());
    assert!(Order::ending(offered, Kind::Decline, None, Vec::new()).is_ok());
}
