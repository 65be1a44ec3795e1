//! Reads of saved snapshots from the archive. None of them goes past `saved`.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use headwater_api::{ApiError, ErrorCode, History, SavedRound, Snapshots};
use headwater_format::{Certificate, TransferId};
use headwater_store::Archive;

use crate::app::App;
use crate::problem::{Problem, Result};

/// A reply stops growing at this many ids.
const MAX_HISTORY_IDS: usize = 50_000;
const GAP_WAIT: Duration = Duration::from_secs(5);

impl App {
    /// `number` must be saved.
    pub async fn certificate(&self, number: u64) -> Result<Certificate> {
        self.find_certificate(number).await?.ok_or_else(|| {
            let message = format!(
                "this member has snapshot {number} only under a later certificate: \
                 take that one, or ask another member"
            );
            Problem::new(ErrorCode::NotFound, message)
        })
    }

    /// The newest saved snapshot, behind the read barrier.
    pub async fn latest_certificate(&self) -> Result<Certificate> {
        let number = self.barrier().await?;
        if let Some(certificate) = self.find_certificate(number).await? {
            return Ok(certificate);
        }
        // The later certificate that this member has instead is about to be saved.
        self.wait_past(number, GAP_WAIT).await;
        self.certificate(self.saved().max(number)).await
    }

    /// After a lost link or a close, a member may have only a later certificate.
    pub async fn find_certificate(&self, number: u64) -> Result<Option<Certificate>> {
        let logged = self.with_archive(move |archive| Ok(archive.certificate(number)?)).await?;
        if let Some(certificate) = logged {
            return Ok(Some(Arc::unwrap_or_clone(certificate)));
        }
        // A member that has just fetched a checkpoint has a certificate and no history.
        let best = self.best_certificate().await?.filter(|best| best.number() == number);
        if best.is_none() {
            check_kept(&self.backend.archive, number)?;
        }
        Ok(best)
    }

    pub async fn certificates(&self, after: u64, saved: u64, limit: usize) -> Result<Snapshots> {
        self.with_archive(move |archive| {
            let (mut certificates, mut next) = (Vec::new(), after);
            for number in numbers(after, saved).take(limit) {
                match archive.certificate(number)? {
                    Some(certificate) => certificates.push(Arc::unwrap_or_clone(certificate)),
                    None => {
                        check_kept(archive, number)?;
                        // Unless a later certificate exists, this one may yet come.
                        if archive.certified() <= Some(number) {
                            break;
                        }
                    }
                }
                next = number;
            }
            Ok(Snapshots { certificates, next })
        })
        .await
    }

    pub async fn history(&self, after: u64, saved: u64, limit: usize) -> Result<History> {
        self.with_archive(move |archive| {
            let (mut rounds, mut next, mut ids) = (Vec::new(), after, 0);
            for number in numbers(after, certified_through(archive, saved)).take(limit) {
                // In this order, pruning in between cannot pass for a missing certificate.
                let certificate = archive.certificate(number)?.map(Arc::unwrap_or_clone);
                let Some(round) = archive.round(number)? else {
                    check_kept(archive, number)?;
                    break;
                };
                let leaves = round.results.applied_ids();
                let transfers: Vec<_> = leaves.into_iter().map(|id| TransferId(id.0)).collect();
                (next, ids) = (number, ids + transfers.len());
                rounds.push(SavedRound { header: round.header.clone(), certificate, transfers });
                if ids >= MAX_HISTORY_IDS {
                    break;
                }
            }
            Ok(History { rounds, next })
        })
        .await
    }
}

/// A logged round above this may be a rival of the saved one, and yet be replaced.
pub fn certified_through(archive: &Archive, saved: u64) -> u64 {
    let before_history = archive.rounds().start.saturating_sub(1);
    saved.min(archive.certified().unwrap_or(0).max(before_history))
}

pub fn check_kept(archive: &Archive, number: u64) -> Result<()> {
    let first = archive.rounds().start;
    if number < first { Err(ApiError::pruned(first).into()) } else { Ok(()) }
}

pub fn numbers(after: u64, through: u64) -> RangeInclusive<u64> {
    after.saturating_add(1)..=through
}
