//! Saved rounds in full, for archives and statements.

use axum::{extract::State, routing::get};
use headwater_api::{FullRound, SnapshotsQuery};
use headwater_format::{encode, encoded_len};

use super::snapshots::await_range;
use crate::app::{Routes, Shared};
use crate::extract::{self, Query};
use crate::history::{certified_through, check_kept, numbers};
use crate::problem::Result;

/// A reply ends at the first certificate past this size.
const REPLY_BYTES: usize = 4 << 20;

pub fn routes() -> Routes {
    Routes::new().route("/v1/rounds", get(rounds))
}

async fn rounds(State(app): Shared, Query(query): Query<SnapshotsQuery>) -> Result<Vec<u8>> {
    let limit = extract::limit(query.limit)?;
    let (after, saved) = await_range(&app, query).await?;
    app.with_archive(move |archive| {
        let (mut rounds, mut certified, mut bytes) = (Vec::new(), 0, 0);
        for number in numbers(after, certified_through(archive, saved)) {
            let certificate = archive.certificate(number)?;
            let Some(round) = archive.round(number)? else {
                check_kept(archive, number)?;
                break;
            };
            let (is_certified, full) = (certificate.is_some(), FullRound { round, certificate });
            bytes += encoded_len(&full);
            rounds.push(full);
            if is_certified {
                certified = rounds.len();
                if certified >= limit || bytes >= REPLY_BYTES {
                    break;
                }
            }
        }
        Ok(encode(&rounds[..certified]))
    })
    .await
}
