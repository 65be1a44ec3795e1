//! Fetches the rounds in which the wallet's accounts took part, also if no caller reads their feeds.
//! The verifier finds other spenders' transfers in those.

use std::collections::HashMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use headwater_format::Address;
use headwater_store::{Cursor, Lens, Party};
use tokio::time::{Instant, sleep};

use crate::Node;
use crate::incoming::first_kept;
use crate::questions::Members;
use crate::state::ServiceState;
use crate::verifier::Depth;

const INTERVAL: Duration = Duration::from_secs(5);
/// It rests this many times as long as a page has taken, so that payments hardly feel it.
const REST_FACTOR: u32 = 30;
const LONGEST_REST: Duration = Duration::from_secs(30);

pub async fn keep_looking(service: &ServiceState) -> Infallible {
    let (members, mut read) = (&service.core.members, HashMap::new());
    let mut is_behind = false;
    loop {
        if !std::mem::take(&mut is_behind) {
            sleep(INTERVAL).await;
        }
        let Some(after) = members.verifier.spends_watched_after() else { continue };
        for account in service.accounts.values().map(|it| it.address) {
            let (through, began) = (read.entry(account).or_insert(after), Instant::now());
            if members.verifier.settled().is_some_and(|last| last <= *through) {
                continue;
            }
            if let Ok((last, is_all)) = read_on(members, account, *through).await {
                is_behind |= last > *through && !is_all;
                *through = last.max(*through);
            }
            sleep(LONGEST_REST.min(REST_FACTOR * began.elapsed())).await;
        }
    }
}

/// Returns the last snapshot that it has passed, and whether that is the newest.
async fn read_on(members: &Members, account: Address, after: u64) -> Result<(u64, bool)> {
    // A member that names too few rounds can only hide an alert.
    let depth = Depth { since: 0, can_check: true, follows: false, limit: None };
    let (what, from) = ((Party::Account(account), Lens::ALL), Cursor::start_of(after + 1));
    let read = |node: Node| async move { members.verifier.feed(&node, what, from, depth).await };
    match members.ask(read).await {
        Ok(page) => Ok((page.through, page.end.is_some())),
        Err(error) => {
            let gone = first_kept(&error).ok_or(error)?.snapshot.saturating_sub(1);
            Ok((gone.min(members.verifier.proven_saved()), false))
        }
    }
}
