//! What a head's stays mean for a statement. Their rounds list no debits, and have the time of the
//! header before them. See `journal/decisions/the-stay.md`.

use anyhow::Result;
use headwater_format::{EndedLife, Header, HeaderRef, Manifest, PublicKey};
use headwater_ledger_net::{LedgerClient, Reached};
use headwater_store::Party;

use crate::{Source, Trust};

#[derive(Clone)]
pub(crate) struct Stay {
    /// The header on which it has settled a life.
    pub last: HeaderRef,
    /// The last of the rounds that follow from it.
    pub first_signed: u64,
    /// Of its block. Only the main ledger tells that.
    pub time_ms: Option<u64>,
    pub stayers: Vec<PublicKey>,
}

impl Stay {
    fn of(next: &Manifest, ended: Option<&EndedLife>) -> Option<Self> {
        let beginning = next.beginning()?;
        Some(Self {
            last: beginning.after,
            first_signed: beginning.first_signed(),
            time_ms: ended.map(|it| it.time_ms),
            stayers: next.funds_keys(),
        })
    }

    pub fn pays_out(&self, party: Party) -> bool {
        match party {
            Party::Address(it) | Party::Account(it) => !self.stayers.contains(&it.owner),
            Party::Owner(it) => !self.stayers.contains(&it),
            Party::Everyone => true,
        }
    }
}

pub(crate) struct Stays {
    /// Those that the reader's manifest has, from the first.
    pub passed: Vec<Stay>,
    /// The one that has ended that manifest's life.
    pub stop: Option<Stay>,
}

impl Stays {
    pub async fn of(manifest: &Manifest, ledger: Option<&LedgerClient>) -> Result<Self> {
        let reached = match ledger {
            Some(ledger) => ledger.reached(manifest, &[]).await?,
            None => None,
        };
        let ended = |next: &Manifest| {
            let mut all = reached.iter().flat_map(|it| &it.passed);
            all.find(|it| it.next.header.manifest_hash() == next.hash())
        };
        let stop = reached.as_ref().and_then(|Reached { status, stop, .. }| {
            let ended = &stop.as_ref()?.1;
            Stay::of(&status.lives.as_ref()?.manifest_after(ended), Some(ended))
        });
        let passed = manifest.stays().filter_map(|(next, _)| Stay::of(next, ended(next))).collect();
        Ok(Self { passed, stop })
    }

    /// With no ledger, the firm's own archive says whether a stay has ended it.
    pub async fn at(source: &Source, manifest: &Manifest) -> Result<Self> {
        let mut stays = Self::of(manifest, source.ledger()).await?;
        if let Source::Archive(archive, Trust { ledger: None, is_own_member: true, .. }) = source
            && let Some((last, stayers)) = archive.settled_header().zip(archive.stayers()?)
        {
            let (last, time_ms) = (last.reference(), archive.settled_ms()?);
            // No reader of this archive gets to the rounds that follow.
            stays.stop = Some(Stay { last, first_signed: u64::MAX, time_ms, stayers });
        }
        Ok(stays)
    }

    /// By their own time, a payout would fall into a statement that is already closed.
    pub fn date(&self, header: &mut Header) {
        let derives = |it: &&Stay| (it.last.number + 1..=it.first_signed).contains(&header.number);
        let time_ms = self.passed.iter().find(derives).and_then(|it| it.time_ms);
        header.time_ms = header.time_ms.max(time_ms.unwrap_or(0));
    }

    /// The snapshot since which the party's money comes from its movements alone, up to `number`.
    pub fn empty_at(&self, party: Party, number: u64) -> u64 {
        let last = self.passed.iter().rfind(|it| it.last.number < number && it.pays_out(party));
        last.map_or(0, |it| it.first_signed.min(number))
    }

    /// The last snapshot from `number` on before the party is paid out again.
    pub fn kept_through(&self, party: Party, number: u64) -> u64 {
        let mut all = self.passed.iter().chain(&self.stop);
        all.find(|it| it.last.number >= number && it.pays_out(party))
            .map_or(u64::MAX, |it| it.last.number)
    }
}
