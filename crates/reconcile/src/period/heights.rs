//! Holds stamps against the main ledger's height, which is the only second clock.
//!
//! Counting blocks back from a time that is sure gives each old snapshot a second time. Wrong clocks,
//! stalls and pauses of the ledger all set the two apart, and leave the same headers. So nothing here
//! guesses at the cause: an end of a period stands only if both times put it in the same place.

use anyhow::Result;
use headwater_format::TIME_SLACK_MS;

use super::{Cover, Stamp, Timeline};

/// Below this many blocks, a gap in time is too short to hold against the main ledger's pace.
const TELLING_BLOCKS: f64 = 20.0;
/// The pace of a ledger that runs varies by up to this share.
const PACE_MARGIN: f64 = 0.125;
/// Bounds the headers that one search for leaps reads.
const MAX_SPLITS: usize = 256;

/// A snapshot's number and stamp. The present counts as the snapshot after the last.
type Probe = (u64, Stamp);

impl Stamp {
    fn blocks_to(self, other: Self) -> f64 {
        other.height as f64 - self.height as f64
    }

    fn ms_to(self, other: Self) -> f64 {
        other.time_ms as f64 - self.time_ms as f64
    }
}

impl<F: AsyncFn(u64) -> Result<Stamp>> Timeline<F> {
    /// By the stamps, `next` is the first snapshot from `time_ms` on. None if the heights agree.
    pub(super) async fn next_by_heights(
        &self,
        cover: &Cover,
        next: u64,
        time_ms: u64,
    ) -> Result<Option<u64>> {
        // True times never fall, so the two snapshots at the end speak for all the others.
        for number in [next - 1, next] {
            let Some(run) = self.runs.iter().find(|run| run.contains(&number)) else { continue };
            let stamp = (self.stamp)(number).await?;
            if stamp.is_ledgers || cover.doubtful.as_ref().is_some_and(|it| it.contains(&number)) {
                continue;
            }
            let block_ms = self.usual_block_ms().await?;
            for witness in self.witnesses().await? {
                let lag_ms = self.lag_ms((number, stamp), witness, block_ms).await?;
                let is_before = stamp.time_ms.saturating_add_signed(lag_ms) < time_ms;
                if lag_ms != 0 && is_before != (number < next) {
                    return self
                        .first_at(run, time_ms.saturating_add_signed(-lag_ms))
                        .await
                        .map(Some);
                }
            }
        }
        Ok(None)
    }

    /// The first time that is sure. An archive may have none, and then both its ends have a say.
    async fn witnesses(&self) -> Result<Vec<Probe>> {
        let all = self.all();
        let sure = self.first(&all, |stamp| stamp.is_ledgers).await?;
        Ok(match self.present {
            _ if sure < all.end => vec![self.probe(sure).await?],
            Some(present) => vec![(all.end, present)],
            None => vec![self.probe(all.start).await?, self.probe(all.end - 1).await?],
        })
    }

    /// How far a stamp is behind, if the witness is right and the ledger never paused. It adds up
    /// the leaps between them, as over months a small error in the pace would outweigh those.
    async fn lag_ms(&self, from: Probe, witness: Probe, block_ms: f64) -> Result<i64> {
        let slack_ms = (TELLING_BLOCKS * block_ms).max(TIME_SLACK_MS as f64);
        let lead_at = |[(_, a), (_, b)]: &[Probe; 2], ms: f64| a.ms_to(*b) - a.blocks_to(*b) * ms;
        let lead_ms = |stretch: &_| lead_at(stretch, block_ms);
        // A leap stands out from the mean pace, even where all stretches are off the usual one.
        let mean_ms = from.1.ms_to(witness.1).abs() / from.1.blocks_to(witness.1).abs().max(1.0);
        let mut stretches = vec![[from, witness]];
        for _ in 0..MAX_SPLITS {
            stretches.retain(|it| lead_ms(it).abs() > slack_ms);
            let long = stretches.iter_mut().filter(|[a, b]| a.0.abs_diff(b.0) > 1);
            let Some(worst) = long.max_by_key(|it| lead_at(it, mean_ms).abs() as u64) else {
                break;
            };
            let middle = self.probe(worst[0].0.midpoint(worst[1].0)).await?;
            let end = std::mem::replace(&mut worst[1], middle);
            stretches.push([middle, end]);
        }
        stretches.retain(|it @ [a, b]| lead_ms(it).abs() > a.1.ms_to(b.1).abs() * PACE_MARGIN);
        let lag_ms: f64 = stretches.iter().map(lead_ms).sum();
        Ok(if lag_ms.abs() > slack_ms { (lag_ms as i64).max(-i64::MAX) } else { 0 })
    }

    /// An archive does not have it, so there it is the median over stretches of its history. That
    /// is zero if the height hardly moved, and every gap in time is then a leap.
    async fn usual_block_ms(&self) -> Result<f64> {
        const STRETCHES: u64 = 32;
        if let Some(block_ms) = self.block_ms {
            return Ok(block_ms as f64);
        }
        let (all, mut paces) = (self.all(), Vec::new());
        let mut start = (self.stamp)(all.start).await?;
        for step in 1..=STRETCHES {
            let end =
                (self.stamp)(all.start + (all.end - 1 - all.start) * step / STRETCHES).await?;
            if start.blocks_to(end) >= TELLING_BLOCKS {
                paces.push(start.ms_to(end) / start.blocks_to(end));
                start = end;
            }
        }
        paces.retain(|it| *it > 0.0);
        paces.sort_by(f64::total_cmp);
        Ok(paces.get(paces.len().saturating_sub(1) / 2).copied().unwrap_or_default())
    }

    async fn probe(&self, number: u64) -> Result<Probe> {
        Ok((number, (self.stamp)(number).await?))
    }
}
