//! The offers that a settlement gave back to their makers. No round shows that.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use headwater_client::Client;
use headwater_client::api::OpenOffer;
use headwater_format::{HeaderRef, Offered};
use headwater_store::{Lens, Movement, MovementKind, Party};

use crate::trust::{Settled, settlement};
use crate::{Chain, Source, Trust};

const FIRST_VERSION_WITH_OFFERS: u8 = 3;
const NOT_SEEN: &str = "the member has yet to see the settlement: try again";

pub struct Returns {
    pub offers: Vec<Offered>,
    /// Of the settlement, if the source can tell.
    pub time_ms: Option<u64>,
}

impl Source {
    pub(crate) async fn settled_on(&self) -> Result<Option<u64>> {
        match self {
            Self::Member(client, trust) => {
                Ok(settled(client, trust).await?.map(|it| it.header.number))
            }
            Self::Archive(archive, _) => Ok(archive.settled_on()),
        }
    }

    /// Those that the party made, in a head that has settled.
    pub(crate) async fn returns(&self, party: Party) -> Result<Returns> {
        let (client, trust) = match self {
            Self::Member(client, trust) => (client, trust),
            Self::Archive(archive, ledger) => {
                let (first, last) = self.snapshots().await?.into_inner();
                ensure!(
                    self.header(archive.manifest(), first).await?.0.version_number()
                        < FIRST_VERSION_WITH_OFFERS,
                    "the archive starts at snapshot {first}, so it cannot tell which earlier offers the \
                     settlement gave back: ask a member, or end before the payout with --to {last}"
                );
                let time_ms = match (archive.settled_ms()?, ledger) {
                    (None, Some(ledger)) => ledger.settled_ms(archive.manifest().head_id()).await?,
                    (stored, _) => stored,
                };
                let (offers, _) = self.never_ended(party, last).await?;
                return Ok(Returns { offers, time_ms: time_ms.filter(|it| *it > 0) });
            }
        };
        let Settled { header, time_ms } = settled(client, trust).await?.context(NOT_SEEN)?;
        let all = match party {
            Party::Address(it) => client.all_offers(&it, false).await?,
            Party::Account(it) => client.all_offers(&it, true).await?,
            Party::Owner(it) => client.owner_offers(&it).await?,
            Party::Everyone => unreachable!("a statement has a holder"),
        };
        ensure!(all.offers.is_empty(), NOT_SEEN);
        let own = all.returned.iter().filter(|it| party.includes(&it.maker));
        let offers = Vec::from_iter(own.map(OpenOffer::offered));
        if trust.is_own_member {
            return Ok(Returns { offers, time_ms });
        }
        let (proven, last) = self.never_ended(party, header.number).await?;
        ensure!(
            offers.len() <= proven.len() && last.is_none_or(|it| it == header),
            "the member's history does not show the offers that it says the settlement gave back: use \
             another or an archive, or add --own-member if it is your own"
        );
        Ok(Returns { offers: proven, time_ms })
    }

    /// By the source's rounds up to snapshot `last`, whose header it also gives.
    async fn never_ended(
        &self,
        party: Party,
        last: u64,
    ) -> Result<(Vec<Offered>, Option<HeaderRef>)> {
        let mut chain =
            Chain::new(&self.manifest().await?, self.snapshots().await?.start().saturating_sub(1));
        let (mut open, mut end) = (HashMap::new(), None);
        while chain.after() < last {
            let mut rounds = self.rounds_after(chain.after(), Some(last - chain.after())).await?;
            chain.extend(&rounds)?;
            rounds.retain(|it| it.header.number <= last);
            end = rounds.last().map(|it| it.header.reference());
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
        Ok((open.into_iter().map(|it| it.1).collect(), end))
    }
}

async fn settled(client: &Client, trust: &Trust) -> Result<Option<Settled>> {
    // It ends a period too. A follower's own status may not show the settlement yet.
    let horizon = client.horizon(0).await?;
    if !horizon.is_settled {
        return Ok(None);
    }
    settlement(client, (&trust.manifest, trust.ledger.as_ref()), horizon.snapshot).await.map(Some)
}
