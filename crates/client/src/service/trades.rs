//! Balances in each asset, swaps and reservations.

use headwater_format::{Address, EntryId, Manifest, Offered, Sum};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as, skip_serializing_none};
use tokio::time::Instant;

use super::{Order, Report, Subs, WalletService};
use crate::Error;

/// A swap's offer, or with no price a reservation. Keep it whole: the order that ends it names it all.
#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub entry: EntryId,
    pub maker: Address,
    pub taker: Address,
    #[serde(flatten)]
    pub sum: Sum,
    pub price: Option<Sum>,
    /// The last height of the main ledger at which its taker can end it. It is text in JSON, as a
    /// stranger chooses it, and it must come back exact.
    #[serde_as(as = "Option<DisplayFromStr>")]
    pub until: Option<u64>,
}

impl Offer {
    pub fn new(
        Offered { entry, maker, asset, amount, offer }: Offered,
        manifest: &Manifest,
    ) -> Self {
        let price = offer.price.map(|it| manifest.unit(it.asset).sum(it.amount));
        let (taker, until) = (offer.taker, offer.until);
        Self { entry, maker, taker, sum: manifest.unit(asset).sum(amount), price, until }
    }

    /// Fails if a code or its decimals are not the head's, as its reader was then misled.
    pub fn terms(&self, manifest: &Manifest) -> Result<Offered, String> {
        let read = |Sum { amount, unit }: &Sum| match u64::try_from(*amount) {
            Ok(amount) if manifest.unit(unit.asset) == *unit => Ok((unit.asset, amount)),
            Ok(_) => Err(format!("asset {} has another code or other decimals", unit.asset.0)),
            Err(_) => Err(format!("an amount is at most {}", u64::MAX)),
        };
        let (Self { entry, maker, taker, until, .. }, (asset, amount)) = (self, read(&self.sum)?);
        let price = self.price.as_ref().map(read).transpose()?;
        let price = price.map(|(asset, amount)| headwater_format::Price { asset, amount });
        let offer = headwater_format::Offer { taker: *taker, price, until: *until };
        Ok(Offered { entry: *entry, maker: *maker, asset, amount, offer })
    }
}

/// What an offer asks for.
#[serde_as]
#[derive(Debug, Clone, Serialize)]
pub struct Price {
    #[serde_as(as = "DisplayFromStr")]
    pub amount: u64,
    /// Its code.
    pub asset: String,
}

/// An order that ends an offer.
#[serde_as]
#[skip_serializing_none]
#[derive(Debug, Clone, Serialize)]
pub struct Decision {
    pub id: String,
    pub offer: Offer,
    /// Only for a capture of a part.
    #[serde_as(as = "Option<DisplayFromStr>")]
    pub amount: Option<u64>,
    pub reference: Option<String>,
    pub valid_until: Option<u64>,
    pub created_at: Option<String>,
}

impl Decision {
    pub fn new(id: impl Into<String>, offer: Offer) -> Self {
        let (amount, reference, valid_until, created_at) = Default::default();
        Self { id: id.into(), offer, amount, reference, valid_until, created_at }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offers {
    pub offers: Vec<Offer>,
    /// The next request's `from`. None on the last page.
    pub next: Option<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balances {
    /// One for each of the head's assets, without what is offered or reserved.
    pub balances: Vec<Sum>,
}

/// Each order is sent as by [`Self::pay`].
impl WalletService {
    /// The order needs a `price`. Once it is saved, its report has the offer.
    pub async fn offer(&self, order: &Order, deadline: Instant) -> Result<Report, Error> {
        self.order("/v1/offers", order, deadline).await
    }

    /// The order needs an `until`.
    pub async fn reserve(&self, order: &Order, deadline: Instant) -> Result<Report, Error> {
        self.order("/v1/reservations", order, deadline).await
    }

    pub async fn accept(&self, decision: &Decision, deadline: Instant) -> Result<Report, Error> {
        self.order("/v1/offers/accept", decision, deadline).await
    }

    pub async fn decline(&self, decision: &Decision, deadline: Instant) -> Result<Report, Error> {
        self.order("/v1/offers/decline", decision, deadline).await
    }

    /// For a maker. It is refused while the offer's `until` binds.
    pub async fn retract(&self, decision: &Decision, deadline: Instant) -> Result<Report, Error> {
        self.order("/v1/offers/retract", decision, deadline).await
    }

    pub async fn capture(&self, decision: &Decision, deadline: Instant) -> Result<Report, Error> {
        self.order("/v1/reservations/capture", decision, deadline).await
    }

    pub async fn release(&self, decision: &Decision, deadline: Instant) -> Result<Report, Error> {
        self.order("/v1/reservations/release", decision, deadline).await
    }

    /// One page of the open offers and reservations that the address has made or can take.
    pub async fn offers(
        &self,
        account: Option<&str>,
        sub: Option<Subs>,
        from: Option<&str>,
    ) -> Result<Offers, Error> {
        let request = self.0.get("/v1/offers").query(&[("account", account), ("from", from)]);
        self.call(request.query(&[("sub", sub)])).await
    }

    pub async fn balances(
        &self,
        account: Option<&str>,
        sub: Option<u32>,
    ) -> Result<Vec<Sum>, Error> {
        let request = self.0.get("/v1/balances").query(&[("account", account)]);
        Ok(self.call::<Balances>(request.query(&[("sub", sub)])).await?.balances)
    }
}
