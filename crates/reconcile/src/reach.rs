//! How far a source's history goes, and until when that is proven to be all.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use headwater_client::Client;
use headwater_client::api::{Horizon, Membership};
use headwater_format::{Manifest, TimeWord};
use jiff::Timestamp;
use tokio::time::{Instant, sleep};

use crate::source::{CURRENT_PATIENCE, CURRENT_PAUSE, Source, newest_saved};
use crate::statement::{Bound, ceiling_ms, timeline};
use crate::stays::Stays;
use crate::trust::{Trust, settlement};

const ADVICE: &str =
    "no statement was made: try again, ask another member, or give a snapshot number as --to";

/// The source's snapshots, and a time before which none is still to come. This machine's clock and
/// the member's own view prove no such time: that takes a later snapshot, or every member's word.
pub(crate) async fn reach(
    source: &Source,
    known: (&Manifest, &Stays),
    from: Option<Bound>,
    to: Option<Bound>,
) -> Result<(RangeInclusive<u64>, u64)> {
    let (first, mut last) = source.snapshots().await?.into_inner();
    if let Some(end) = known.1.stop.as_ref().map(|it| it.last.number) {
        ensure!(
            last >= end || to.is_some() || matches!(source, Source::Archive(..)),
            "{ADVICE}: a stay has settled the head on snapshot {end}, which this member lacks"
        );
        return Ok((first..=last.min(end), if last >= end { u64::MAX } else { 0 }));
    }
    let (client, trust) = match source {
        Source::Member(client, trust) => (client, trust),
        Source::Archive(archive, _) => {
            // A statement that reaches the settlement goes on to check it.
            let is_whole = archive.settled_on() == Some(last);
            return Ok((first..=last, if is_whole { u64::MAX } else { 0 }));
        }
    };
    // Another firm's member could call any snapshot the newest.
    let now = (to.is_none() && !trust.is_own_member).then(Timestamp::now);
    let until = to.and_then(Bound::time).or(from.and_then(Bound::time)).max(now);
    let wants_more = to.is_none_or(|to| matches!(to, Bound::Snapshot(number) if number > last));
    let status = client.status().await?.member;
    // A head may still settle with a firm that was leaving.
    if status.membership == Membership::Left && !status.condition.has_ended() {
        let has_ended = match until.map(ceiling_ms) {
            Some(ms) => timeline(source, known, first..=last).await?.has_passed(ms).await?,
            None => true,
        };
        ensure!(
            has_ended && !wants_more,
            "this member's firm has left the head, so it cannot tell what came after snapshot \
             {last}: end the period with --to {last}, or ask a present member"
        );
        return Ok((first..=last, 0));
    }
    if wants_more {
        last = newest_saved(client).await.context(ADVICE)?;
    }
    let (mut whole_until_ms, deadline) = (0, Instant::now() + CURRENT_PATIENCE);
    while let Some(time) = until
        && !timeline(source, known, first..=last).await?.has_passed(ceiling_ms(time)).await?
    {
        let is_far_off = Timestamp::now() + CURRENT_PATIENCE < time;
        // A word binds the members' seals, so none is asked for that is not needed.
        match client.horizon(if is_far_off { 0 } else { ceiling_ms(time) }).await {
            Ok(horizon) => {
                last = last.max(horizon.snapshot);
                whole_until_ms = trust.whole_until_ms(client, &horizon).await?;
            }
            Err(error) if error.is_transient() => {}
            Err(error) => return Err(error.into()),
        }
        if is_far_off || whole_until_ms >= ceiling_ms(time) {
            break;
        }
        ensure!(
            Instant::now() < deadline,
            "{ADVICE}: the member cannot tell whether more than snapshot {last} is to come before \
             {time}, as not every member has signed that its clock is past that"
        );
        sleep(CURRENT_PAUSE).await;
    }
    Ok((first..=last, whole_until_ms))
}

impl Trust {
    /// No snapshot after the horizon's will have an earlier time.
    async fn whole_until_ms(&self, client: &Client, horizon: &Horizon) -> Result<u64> {
        let Horizon { snapshot, complete_until_ms, ref words, is_settled } = *horizon;
        Ok(if is_settled {
            let settled = settlement(client, (&self.manifest, self.ledger.as_ref()), snapshot);
            let last = settled.await?.header.number;
            ensure!(
                last == snapshot,
                "the head has settled on snapshot {last}, and this member ends at {snapshot}: use \
                 another, or an archive"
            );
            u64::MAX
        } else if self.is_own_member {
            complete_until_ms
        } else if TimeWord::are_everyones(words, &self.manifest) {
            TimeWord::complete_until_ms(words, snapshot)
        } else {
            0
        })
    }
}
