//! Reads of saved snapshots from history. None of them goes past `saved`.

use std::{ops::RangeInclusive, time::Duration};

use axum::Json;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use borsh::BorshSerialize;
use headwater_api::{ApiError, BINARY, ErrorCode, History, SavedRound, Snapshots};
use headwater_format::{Certificate, encode};
use headwater_store::{Database, HistoryError, Topic};
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};

use crate::app::App;
use crate::pages::{Held, decoded_bytes};
use crate::problem::{Problem, Result};

/// A reply stops growing at this many ids.
const MAX_HISTORY_IDS: usize = 50_000;
/// Past this, the head is stalled, and a feed serves what it has without claiming that it is all.
pub const BARRIER_TIMEOUT: Duration = Duration::from_secs(1);
const GAP_WAIT: Duration = Duration::from_secs(5);
const DOWNLOAD_WAIT: Duration = Duration::from_secs(5);
const DOWNLOAD_POLLS: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(20)];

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

    /// A member may have only a later certificate.
    pub async fn find_certificate(&self, number: u64) -> Result<Option<Certificate>> {
        let kept = self.read_history(move |db| db.saved_certificate(number)).await;
        if let Ok(Some(_)) = kept {
            return kept;
        }
        // A member that has just fetched a checkpoint has a certificate and no history.
        let best = self.best_certificate().await?.filter(|best| best.number() == number);
        best.map_or(kept, |best| Ok(Some(best)))
    }

    pub async fn certificates(
        &self,
        after: u64,
        saved: u64,
        limit: usize,
    ) -> Result<Held<Snapshots>> {
        let read = move |db: &Database| {
            let (mut certificates, mut next) = (Vec::new(), after);
            let wanted = numbers(after, saved).take(limit);
            for read in until_hole(wanted, |number| db.saved_certificate(number)) {
                certificates.extend(read?);
                next += 1;
            }
            Ok(Snapshots { certificates, next })
        };
        self.read_page(read, |it| decoded_bytes(&it.certificates)).await
    }

    pub async fn history(&self, after: u64, saved: u64, limit: usize) -> Result<Held<History>> {
        let read = move |db: &Database| {
            let (mut rounds, mut ids) = (Vec::new(), 0);
            let read = |number| {
                let certificate = db.saved_certificate(number)?;
                let (header, transfers) = (db.saved_header(number)?, db.applied_ids(number)?);
                Ok(SavedRound { header, certificate, transfers })
            };
            for round in until_hole(numbers(after, saved).take(limit), read) {
                let round = round?;
                ids += round.transfers.len();
                rounds.push(round);
                if ids >= MAX_HISTORY_IDS {
                    break;
                }
            }
            Ok(History { next: after + rounds.len() as u64, rounds })
        };
        self.read_page(read, decoded_bytes).await
    }

    /// For a small answer. One that can be large needs [`Self::read_page`].
    pub async fn read_history<T: Send + 'static>(
        &self,
        read: impl Fn(&Database) -> std::result::Result<T, HistoryError> + Send + Sync + Clone + 'static,
    ) -> Result<T> {
        let read = || {
            let read = read.clone();
            self.with_db(move |db| Ok(read(db)))
        };
        let is_lacking = |read: &_| matches!(read, Err(HistoryError::NotHereYet));
        self.patiently(read, is_lacking).await?.map_err(lack)
    }

    /// For a feed that has read all before snapshot `next`. Returns the snapshot to read on from.
    pub async fn wait_for_more(&self, topics: Vec<Topic>, next: u64, wait: Duration) -> u64 {
        self.subscriptions.wait(topics, next, timeout(wait, self.stopped())).await
    }

    /// In Borsh, if the request asks for that.
    pub async fn json_or_binary<T: Serialize + BorshSerialize + Send + 'static>(
        &self,
        headers: &HeaderMap,
        reply: Held<T>,
    ) -> Result<Response> {
        let is_binary = headers.get(header::ACCEPT).is_some_and(|kind| kind == BINARY);
        self.write_page(reply, move |reply| {
            if is_binary { encode(&reply).into_response() } else { Json(reply).into_response() }
        })
        .await
    }

    /// Asks again while the answer lacks history that is on its way from the object store.
    pub async fn patiently<T, F: Future<Output = Result<T>>>(
        &self,
        mut ask: impl FnMut() -> F,
        is_lacking: fn(&T) -> bool,
    ) -> Result<T> {
        let (db, deadline) = (&self.backend.db, Instant::now() + DOWNLOAD_WAIT);
        let [mut pause, longest] = DOWNLOAD_POLLS;
        loop {
            let (before, answer) = (db.downloads_ended(), ask().await?);
            let may_come = db.is_downloading() || db.downloads_ended() != before;
            if !is_lacking(&answer) || !may_come || Instant::now() >= deadline {
                return Ok(answer);
            }
            sleep(pause).await;
            pause = longest.min(2 * pause);
        }
    }
}

/// Reads rounds up to a hole in history. Only a hole at the start is an error.
fn until_hole<T>(
    numbers: impl Iterator<Item = u64>,
    read: impl Fn(u64) -> std::result::Result<T, HistoryError>,
) -> impl Iterator<Item = std::result::Result<T, HistoryError>> {
    let reads = numbers.map(read).enumerate();
    reads.take_while(|(index, read)| *index == 0 || read.is_ok()).map(|(_, read)| read)
}

pub fn lack(error: HistoryError) -> Problem {
    match error {
        HistoryError::NotHereYet => Problem::new(ErrorCode::NotHereYet, error.to_string()),
        HistoryError::Gone { first, time_ms } => ApiError::pruned(first, time_ms).into(),
        HistoryError::Io(error) => error.into(),
    }
}

pub fn numbers(after: u64, through: u64) -> RangeInclusive<u64> {
    after.saturating_add(1)..=through
}
