//! Where a statement's rounds come from: a member, or an archive.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use headwater_client::api::{Condition, ErrorCode, MAX_LIMIT, Membership, SnapshotsQuery};
use headwater_client::{Client, Error};
use headwater_format::{Ancestor, AppliedRound, Certificate, Descent, Header, Manifest};
use headwater_ledger_net::LedgerClient;
use tokio::time::{Instant, sleep};

use crate::{Archive, Trust, chain::Chain};

/// For a round that is saved, and whose certificate the member is about to have.
const GAP_WAIT_MS: u64 = 5000;

/// For a member that has just restarted, or a short stall.
pub(crate) const CURRENT_PATIENCE: Duration = Duration::from_secs(10);
pub(crate) const CURRENT_PAUSE: Duration = Duration::from_millis(100);
/// A member waits only a few seconds for its object store, and then says to ask again.
const STORE_PATIENCE: Duration = Duration::from_secs(20);

pub enum Source {
    Member(Client, Trust),
    /// The ledger is asked only to confirm and date a settlement that the archive has.
    Archive(Box<Archive>, Trust),
}

/// The proof that every member signed a header.
pub struct Backing {
    /// The headers from that one up to the certificate's, if it has none of its own.
    pub links: Vec<Header>,
    pub certificate: Certificate,
    pub descent: Option<Box<Descent>>,
}

/// How the main ledger stands now.
pub(crate) struct Pace {
    pub final_height: u64,
    pub block_ms: u64,
}

impl Source {
    pub(crate) fn is_other_firms(&self) -> bool {
        matches!(self, Self::Member(_, trust) if !trust.is_own_member)
    }

    pub(crate) fn ledger(&self) -> Option<&LedgerClient> {
        let (Self::Member(_, trust) | Self::Archive(_, trust)) = self;
        trust.ledger.as_ref()
    }

    pub async fn manifest(&self) -> Result<Manifest> {
        match self {
            Self::Member(_, trust) => Ok(trust.manifest.clone()),
            Self::Archive(archive, _) => Ok(archive.manifest().clone()),
        }
    }

    /// The snapshots at which a statement can open or close, as far as the source knows them by
    /// itself. 0 is the empty head.
    pub(crate) async fn snapshots(&self) -> Result<RangeInclusive<u64>> {
        let (first, last) = match self {
            Self::Member(client, _) => {
                let status = client.status().await?.member;
                let last = match status.membership {
                    // It shows nothing from the agreement on.
                    Membership::Left => client.horizon(0).await?.snapshot,
                    _ => status.saved,
                };
                (status.history_from, last)
            }
            Self::Archive(archive, _) => {
                archive.snapshots().context("the archive has no snapshots")?.into_inner()
            }
        };
        Ok(if first <= 1 { 0..=last } else { first..=last })
    }

    /// None for an archive, or if only another firm's member could say.
    pub(crate) async fn ledger_pace(&self) -> Result<Option<Pace>> {
        Ok(match self {
            Self::Member(_, Trust { ledger: Some(ledger), .. }) => {
                let info = ledger.info().await?;
                Some(Pace { final_height: info.final_height, block_ms: info.config.block_ms })
            }
            Self::Member(client, Trust { is_own_member: true, .. }) => {
                let seen = client.status().await?.member.ledger.filter(|it| !it.is_lost);
                seen.map(|it| Pace { final_height: it.final_height, block_ms: it.block_ms })
            }
            _ => None,
        })
    }

    /// Checked, and so is its backing, which header 0 does not need.
    pub(crate) async fn header(
        &self,
        manifest: &Manifest,
        number: u64,
    ) -> Result<(Header, Option<Backing>)> {
        let Some(before) = number.checked_sub(1) else {
            return Ok((Header::first(manifest), None));
        };
        let mut rounds = self.rounds_after(before, Some(1)).await?;
        let certified = rounds.iter().position(|full| full.certificate.is_some()).unwrap_or(0);
        rounds.truncate(certified + 1);
        Chain::new(manifest, before).extend(&rounds)?;
        let links = rounds[..certified].iter().map(|full| full.header.clone()).collect();
        let backing = rounds[certified].certificate.clone();
        Ok((
            rounds[0].header.clone(),
            backing.map(|certificate| Backing { links, certificate, descent: None }),
        ))
    }

    /// As [`Self::header`], with a backing that convinces whoever has `manifest`.
    pub(crate) async fn proven_header(
        &self,
        manifest: &Manifest,
        number: u64,
    ) -> Result<(Header, Option<Backing>)> {
        let (header, mut backing) = self.header(manifest, number).await?;
        if let Some(Backing { certificate, descent, .. }) = &mut backing
            && !manifest.at(certificate.header.edition()).speaks_for(manifest)
        {
            let to = certificate.number();
            let (ancestors, later) = match self {
                Self::Member(client, _) => {
                    let later = recent_certificate(client, manifest).await?;
                    (fetch_ancestors(client, later.number(), to).await?, later)
                }
                Self::Archive(archive, _) => {
                    let later = archive.last_certificate()?;
                    (archive.ancestors(later.number(), to)?, later)
                }
            };
            *descent = Descent::new(&later, ancestors, to).map(Box::new);
        }
        Ok((header, backing))
    }

    /// Never empty.
    pub(crate) async fn rounds_after(
        &self,
        after: u64,
        wanted: Option<u64>,
    ) -> Result<Vec<AppliedRound>> {
        let rounds = match self {
            Self::Member(client, _) => fetch_rounds(client, after, wanted, true).await?,
            Self::Archive(archive, _) => archive.rounds_after(after)?,
        };
        ensure!(!rounds.is_empty(), "no certificate backs snapshot {} yet: try again", after + 1);
        Ok(rounds)
    }
}

/// One by all of `manifest`'s members, if the member has any. It needs no peer, and is not checked.
pub async fn recent_certificate(
    client: &Client,
    manifest: &Manifest,
) -> Result<Certificate, Error> {
    // A saved one is better, as a settlement may undo the newest.
    match client.snapshot(client.status().await?.member.saved).await {
        Ok(saved) if manifest.at(saved.header.edition()).speaks_for(manifest) => Ok(saved),
        _ => Ok(client.exit_kit().await?.certificate),
    }
}

/// Not yet checked: see [`Chain`].
pub async fn fetch_rounds(
    client: &Client,
    after: u64,
    wanted: Option<u64>,
    waits: bool,
) -> Result<Vec<AppliedRound>, Error> {
    let limit = Some(wanted.unwrap_or(u64::MAX).min(MAX_LIMIT as u64) as usize);
    let wait_ms = waits.then_some(GAP_WAIT_MS);
    once_here(|| client.rounds(SnapshotsQuery { after: Some(after), limit, wait_ms })).await
}

/// The headers that tie the snapshot `to` to the later one `from`. Not yet checked.
pub(crate) async fn fetch_ancestors(client: &Client, from: u64, to: u64) -> Result<Vec<Ancestor>> {
    let fetched = once_here(|| client.ancestors(from, to)).await;
    // No more headers reach it, and its word that it has left is no reason to trust former keys.
    ensure!(
        !fetched.as_ref().is_err_and(|it| it.code() == Some(ErrorCode::NotHereYet))
            || client.status().await?.member.membership != Membership::Left,
        "this firm has left the head, and cannot show that the present members stand behind its \
         history: use a present member. If the node is your own, run `headwater archive save` \
         with the manifest from before it left and no ledger, and read that archive"
    );
    Ok(fetched?)
}

/// Asks again for as long as the member may be fetching that history.
pub(crate) async fn once_here<T, Asking: Future<Output = Result<T, Error>>>(
    ask: impl Fn() -> Asking,
) -> Result<T, Error> {
    let deadline = Instant::now() + STORE_PATIENCE;
    loop {
        match ask().await {
            Err(error)
                if error.code() == Some(ErrorCode::NotHereYet) && Instant::now() < deadline =>
            {
                sleep(CURRENT_PAUSE).await
            }
            fetched => return fetched,
        }
    }
}

/// Behind the read barrier. Without that, peers may have saved more than the member knows of.
pub(crate) async fn newest_saved(client: &Client) -> Result<u64> {
    let deadline = Instant::now() + CURRENT_PATIENCE;
    loop {
        let status = client.status().await?.member;
        // The barrier is of the stayers' head, and this member's own has ended.
        if status.condition == Condition::PaidOut {
            let horizon = client.horizon(0).await?;
            if horizon.is_settled {
                return Ok(horizon.snapshot);
            }
        } else if status.condition == Condition::Saving || status.condition.has_ended() {
            match client.barrier().await {
                Err(error) if error.is_transient() => {}
                passed => return Ok(passed?),
            }
        }
        ensure!(
            Instant::now() < deadline,
            "the member cannot tell whether more than snapshot {} is saved, as it is catching up or \
             the head is not saving",
            status.saved
        );
        sleep(CURRENT_PAUSE).await;
    }
}
