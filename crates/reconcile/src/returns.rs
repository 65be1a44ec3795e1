//! The offers that a settlement gave back to their makers. No round shows that.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use headwater_client::Client;
use headwater_client::api::{Condition, OpenOffer};
use headwater_files::SETTLEMENT_FILE;
use headwater_format::{AppliedRound, EntryId, HeaderRef, Offered};
use headwater_store::{Cursor, Lens, Movement, MovementKind, Party};

use crate::anchor::Anchor;
use crate::stays::Stay;
use crate::trust::{NEEDS_LEDGER, Settled, settled_header, settlement};
use crate::walk::walk_named_rounds;
use crate::{Chain, Source, Trust};

const FIRST_VERSION_WITH_OFFERS: u8 = 3;
const NOT_SEEN: &str = "the member has yet to see the settlement: try again";

pub struct Returns {
    pub offers: Vec<Offered>,
    /// Of the settlement, if the source can tell.
    pub time_ms: Option<u64>,
}

impl Source {
    /// Fails if the source says so, and nothing proves it.
    pub(crate) async fn has_settled_on(&self, snapshot: u64) -> Result<bool> {
        let (archive, trust) = match self {
            Self::Member(client, trust) => {
                return Ok(settled(client, trust)
                    .await?
                    .is_some_and(|it| it.header.number == snapshot));
            }
            Self::Archive(archive, trust) => (archive, trust),
        };
        let Some(said) = archive.settled_header().filter(|it| it.number == snapshot) else {
            return Ok(false);
        };
        let Some(ledger) = &trust.ledger else {
            // After a close, any earlier certificate would look just like the final one.
            ensure!(
                said.last || trust.is_own_member,
                "the archive says that the head has settled, and {NEEDS_LEDGER}. Or add --own-member \
                 if your own firm saved the archive, or end before the payout with --to {snapshot}"
            );
            return Ok(true);
        };
        let shown = ledger.final_header(archive.manifest()).await?;
        ensure!(
            shown.is_some_and(|it| it.reference() == said.reference()),
            "the archive says that the head has settled on snapshot {snapshot}, and the main ledger \
             does not: check --ledger, or delete the archive's {SETTLEMENT_FILE} and run `headwater \
             archive save` again"
        );
        Ok(true)
    }

    /// Those that the party has made after snapshot `since`, and had open when `stay` paid it out.
    pub(crate) async fn returns_by(
        &self,
        stay: &Stay,
        anchor: &Arc<Anchor>,
        (party, since): (Party, u64),
    ) -> Result<Returns> {
        let (last, time_ms) = (stay.last.number, stay.time_ms);
        if let Self::Member(client, Trust { is_own_member: true, .. }) = self {
            if *self.snapshots().await?.start() <= since {
                let offers = named_open((client, anchor), party, (since, last)).await?;
                return Ok(Returns { offers, time_ms });
            }
            // One that was left out still has the state.
            if client.status().await?.member.condition == Condition::PaidOut {
                return self.returns(anchor, (party, since)).await;
            }
        }
        Ok(Returns { offers: self.never_ended(party, (since, last)).await?.0, time_ms })
    }

    /// The same in a head that has settled.
    pub(crate) async fn returns(
        &self,
        anchor: &Arc<Anchor>,
        (party, since): (Party, u64),
    ) -> Result<Returns> {
        let (client, trust) = match self {
            Self::Member(client, trust) => (client, trust),
            Self::Archive(archive, Trust { ledger, is_own_member, .. }) => {
                let last = *self.snapshots().await?.end();
                let time_ms = match ledger {
                    Some(ledger) => ledger.settled_ms(archive.manifest().head_id()).await?,
                    None if *is_own_member => archive.settled_ms()?,
                    // Nobody signs it, and it decides which period has the payout.
                    None => None,
                };
                let (offers, _) = self.never_ended(party, (since, last)).await?;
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
            if *self.snapshots().await?.start() > since {
                // No round shows the older offers, nor the opening balance.
                return Ok(Returns { offers, time_ms });
            }
            let offers = named_open((client, anchor), party, (since, header.number)).await?;
            return Ok(Returns { offers, time_ms });
        }
        let (proven, last) = self.never_ended(party, (since, header.number)).await?;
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
        (since, last): (u64, u64),
    ) -> Result<(Vec<Offered>, Option<HeaderRef>)> {
        let (manifest, first) = (self.manifest().await?, *self.snapshots().await?.start());
        ensure!(
            first <= since
                || self.header(&manifest, first).await?.0.version_number()
                    < FIRST_VERSION_WITH_OFFERS,
            "the history at hand starts at snapshot {first}, so it cannot tell which earlier offers \
             the settlement gave back: use a whole history, or your own member with --own-member, \
             or end before the payout with --to {last}"
        );
        let mut chain = Chain::new(&manifest, first.saturating_sub(1).max(since));
        let (mut open, mut end) = (OpenOffers::default(), None);
        while chain.after() < last {
            let mut rounds = self.rounds_after(chain.after(), Some(last - chain.after())).await?;
            chain.extend(&rounds)?;
            rounds.retain(|it| it.header.number <= last);
            end = rounds.last().map(|it| it.header.reference());
            open.note(party, rounds.iter().flat_map(|it| Lens::ALL.movements(it, party)));
        }
        Ok((open.oldest_first(), end))
    }
}

/// By the rounds that the firm's own member names.
async fn named_open(
    member: (&Client, &Arc<Anchor>),
    party: Party,
    snapshots: (u64, u64),
) -> Result<Vec<Offered>> {
    let mut open = OpenOffers::default();
    let pick =
        move |rounds: &[AppliedRound]| Vec::from_iter(Lens::ALL.movements(&rounds[0], party));
    walk_named_rounds(member, party, snapshots, pick, |_, movements| {
        open.note(party, movements);
        Ok(())
    })
    .await?;
    Ok(open.oldest_first())
}

#[derive(Default)]
struct OpenOffers(HashMap<EntryId, (Cursor, Offered)>);

impl OpenOffers {
    /// Keeps only those that the party made.
    fn note(&mut self, party: Party, movements: impl IntoIterator<Item = Movement>) {
        for Movement { cursor, asset, amount, kind, .. } in movements {
            match kind {
                MovementKind::Offered { entry, maker, offer, .. } if party.includes(&maker) => {
                    let offered = Offered { entry, maker, asset, amount, offer: *offer };
                    self.0.insert(entry, (cursor, offered));
                }
                MovementKind::OfferEnded { entry, .. } => _ = self.0.remove(&entry),
                _ => {}
            }
        }
    }

    fn oldest_first(self) -> Vec<Offered> {
        let mut open = Vec::from_iter(self.0.into_values());
        open.sort_by_key(|it| it.0);
        open.into_iter().map(|it| it.1).collect()
    }
}

async fn settled(client: &Client, trust: &Trust) -> Result<Option<Settled>> {
    // It ends a period too. A follower's own status may not show the settlement yet.
    let horizon = client.horizon(0).await?;
    let trusted = (&trust.manifest, trust.ledger.as_ref());
    if !horizon.is_settled && settled_header(trusted).await?.is_none() {
        return Ok(None);
    }
    settlement(client, trusted, horizon.snapshot).await.map(Some)
}
