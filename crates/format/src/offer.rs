//! Money that one address has set aside for another: one side of a swap, or a reservation.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_mutants::mutant;
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::{Address, Asset, BodyView, Entry, EntryId, Invalid, LinkView, OutputView};

/// Terms on an entry at its maker's address. Only a link can make it, or spend it.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Offer {
    pub taker: Address,
    /// With none it is a reservation, of which the taker may keep any part.
    pub price: Option<Price>,
    /// The last height at which the taker can spend it. The maker can only do so afterwards. With
    /// none, either can at any time.
    pub until: Option<u64>,
}

#[serde_as]
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Price {
    #[serde(default, skip_serializing_if = "Asset::is_coin")]
    pub asset: Asset,
    #[serde_as(as = "DisplayFromStr")]
    pub amount: u64,
}

/// An entry that carries an offer, with all of its terms.
#[serde_as]
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Offered {
    pub entry: EntryId,
    pub maker: Address,
    #[serde(default, skip_serializing_if = "Asset::is_coin")]
    pub asset: Asset,
    #[serde_as(as = "DisplayFromStr")]
    pub amount: u64,
    pub offer: Offer,
}

impl Offered {
    pub fn new(entry: EntryId, Entry { amount, address, asset }: Entry, offer: Offer) -> Self {
        Self { entry, maker: address, asset, amount, offer }
    }

    /// Its money, which is at the maker's address.
    pub fn money(&self) -> Entry {
        Entry { amount: self.amount, address: self.maker, asset: self.asset }
    }

    pub fn has_side(&self, address: &Address) -> bool {
        address.covers(&self.maker) || address.covers(&self.offer.taker)
    }
}

/// An unspent output in a head.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HeadEntry {
    pub entry: Entry,
    pub offer: Option<Box<Offer>>,
}

impl HeadEntry {
    /// None unless it carries an offer.
    pub fn offered(&self, id: EntryId) -> Option<Offered> {
        Some(Offered::new(id, self.entry, **self.offer.as_ref()?))
    }
}

impl From<Entry> for HeadEntry {
    fn from(entry: Entry) -> Self {
        Self { entry, offer: None }
    }
}

impl Offer {
    /// Whether `output` may carry it, in a transfer that is this link, or none.
    pub(crate) fn fits(&self, output: &OutputView, link: Option<LinkView>) -> bool {
        (link.is_some_and(|link| link.from == output.address) || mutant("offers-at-any-address"))
            && !output.to_main_ledger
            && self.taker != output.address
            && self.price.map_or(self.until.is_some(), |price| price.amount > 0)
    }

    /// Whether `body` may spend `entry`, which carries this offer.
    pub fn allows(&self, entry: &Entry, body: &BodyView) -> Result<(), Invalid> {
        let is_takers = match body.link().map(|link| link.from) {
            None if mutant("offers-need-no-link") => return Ok(()),
            None => return Err(Invalid::OfferNeedsLink),
            Some(from) if from == entry.address => false,
            Some(from) if from == self.taker || mutant("anyone-takes-an-offer") => true,
            Some(_) => return Err(Invalid::NotAtFrom),
        };
        // Going by the link's own interval gives the same verdict at every height.
        let is_its_turn = self.until.is_none_or(|until| match is_takers {
            true => body.valid_until.is_some_and(|it| it <= until) || mutant("offers-never-lapse"),
            false => body.valid_from.is_some_and(|it| it > until) || mutant("offers-do-not-bind"),
        });
        if !is_its_turn {
            return Err(Invalid::OfferInterval);
        }
        let is_paid = self.price.is_none_or(|Price { asset, amount }| {
            let due = [Entry { amount, asset, ..*entry }, *entry];
            let first = body.outputs.iter().next();
            let first = first.filter(|it| !it.to_main_ledger || mutant("price-can-be-withdrawn"));
            first.is_some_and(|it| due.contains(&it.entry())) || mutant("offers-need-no-price")
        });
        if is_takers && !is_paid { Err(Invalid::WrongPrice) } else { Ok(()) }
    }
}
