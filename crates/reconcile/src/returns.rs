//! The offers that a settlement gave back to their makers. No round shows that.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use headwater_client::api::{Condition, OpenOffer};
use headwater_format::Offered;
use headwater_store::{Lens, Movement, MovementKind, Party};

use crate::{Archive, Source};

#[derive(Default)]
pub struct Returns {
    pub offers: Vec<Offered>,
    /// Of the settlement, if the source can tell.
    pub time_ms: Option<u64>,
}

impl Source {
    pub(crate) async fn settled_on(&self) -> Result<Option<u64>> {
        match self {
            Self::Member(client) => {
                let status = client.status().await?.member;
                Ok((status.condition == Condition::Settled).then_some(status.saved))
            }
            Self::Archive(archive) => Ok(archive.settled_on()),
        }
    }

    /// Those that the party made, in a head that has settled.
    pub(crate) async fn returns(&self, party: Party) -> Result<Returns> {
        let client = match self {
            Self::Member(client) => client,
            Self::Archive(archive) => return never_ended(archive, party),
        };
        let all = match party {
            Party::Address(it) => client.all_offers(&it, false).await?,
            Party::Account(it) => client.all_offers(&it, true).await?,
            Party::Owner(it) => client.owner_offers(&it).await?,
            Party::Everyone => unreachable!("a statement has a holder"),
        };
        ensure!(all.offers.is_empty(), "the member has yet to see the settlement: try again");
        let own = all.returned.iter().filter(|it| party.includes(&it.maker));
        Ok(Returns { offers: own.map(OpenOffer::offered).collect(), time_ms: all.returned_ms })
    }
}

fn never_ended(archive: &Archive, party: Party) -> Result<Returns> {
    let Some(all) = archive.snapshots() else { return Ok(Returns::default()) };
    let (mut open, mut after) = (HashMap::new(), all.start() - 1);
    while after < *all.end() {
        let rounds = archive.rounds_after(after)?;
        after = rounds.last().map_or(u64::MAX, |it| it.header.number);
        for movement in rounds.iter().flat_map(|it| Lens::ALL.movements(it, party)) {
            let Movement { cursor, asset, amount, kind, .. } = movement;
            match kind {
                MovementKind::Offered { entry, maker, offer, .. } if party.includes(&maker) => {
                    let offered = Offered { entry, maker, asset, amount, offer: *offer };
                    open.insert(entry, (cursor, offered));
                }
                MovementKind::OfferEnded { entry, .. } => _ = open.remove(&entry),
                _ => {}
            }
        }
    }
    let mut open = Vec::from_iter(open.into_values());
    open.sort_by_key(|it| it.0);
    Ok(Returns { offers: open.into_iter().map(|it| it.1).collect(), time_ms: None })
}
