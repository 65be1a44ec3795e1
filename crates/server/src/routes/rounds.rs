//! What saved rounds applied, for archives and statements.

use axum::{extract::State, routing::get};
use headwater_api::SnapshotsQuery;
use headwater_format::encode;
use headwater_store::{Database, HistoryError, MOST_UNCERTIFIED};

use super::snapshots::await_range;
use crate::app::{Routes, Shared};
use crate::extract::{self, Query};
use crate::history::numbers;
use crate::problem::Result;

/// A reply ends at the first certificate past this size.
const REPLY_BYTES: usize = 4 << 20;
/// Only history from a lying peer goes on this long, over so many rounds, with no certificate.
const FAR_BYTES: usize = 4 * REPLY_BYTES;

pub fn routes() -> Routes {
    Routes::new().route("/v1/rounds", get(rounds))
}

async fn rounds(State(app): Shared, Query(query): Query<SnapshotsQuery>) -> Result<Vec<u8>> {
    let limit = extract::limit(query.limit)?;
    let (after, saved) = await_range(&app, query).await?;
    let read = move |db: &Database| {
        let (mut rounds, mut certified, mut bytes) = (Vec::new(), 0, 0);
        for number in numbers(after, saved) {
            // Without a certificate there is nothing to give yet, so a hole is then an error.
            let (round, is_certified) = match db.encoded_proven_round(number) {
                Err(_) if certified > 0 => break,
                read => read?,
            };
            bytes += round.len();
            rounds.push(round);
            if is_certified {
                certified = rounds.len();
                if certified >= limit || bytes >= REPLY_BYTES {
                    break;
                }
            } else if rounds.len() - certified > MOST_UNCERTIFIED as usize && bytes >= FAR_BYTES {
                match certified {
                    0 => return Err(HistoryError::NotHereYet),
                    _ => break,
                }
            }
        }
        rounds.insert(0, encode(&(certified as u32)));
        Ok(rounds[..=certified].concat())
    };
    Ok(app.read_page(read, Vec::len).await?.page)
}
