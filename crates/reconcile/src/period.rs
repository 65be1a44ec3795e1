//! Which snapshots a period of time covers, also where the members' clocks were wrong.
//!
//! A statement is one unbroken run of snapshots. It takes in every snapshot that is stamped within
//! the period, and every one with a doubtful stamp that may truly lie within it.
//!
//! Only a time that fell, or is in the future, proves that clocks were wrong. A stamp that disagrees
//! with the main ledger's [heights] may be wrong, so a period whose end that would move is refused.
//!
//! All that is for headers before version 3. Later ones have the main ledger's time, which is doubted
//! only if it is in the future.

mod heights;

use std::ops::{Range, RangeInclusive};

use anyhow::{Result, bail};
use headwater_format::{Header, TIME_SLACK_MS};

/// What a header says about when it was made.
#[derive(Clone, Copy)]
pub struct Stamp {
    time_ms: u64,
    height: u64,
    /// Times never fall from this snapshot up to the stamp's own.
    sorted_from: u64,
    is_ledgers: bool,
}

impl From<&Header> for Stamp {
    fn from(header: &Header) -> Self {
        let sorted_from = header.time_fall().map_or(0, |fall| fall.number.min(header.number));
        Self {
            time_ms: header.time_ms,
            height: header.ledger_height,
            sorted_from,
            is_ledgers: header.version_number() >= 3,
        }
    }
}

impl Stamp {
    /// The time, and the main ledger's final height, as they are now.
    pub fn present(time_ms: u64, height: u64) -> Self {
        Self { time_ms, height, sorted_from: 0, is_ledgers: false }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub struct Cover {
    /// If it is empty, it still says where the period lies.
    pub snapshots: Range<u64>,
    /// Those of them whose stamps cannot be trusted lie within these.
    pub doubtful: Option<RangeInclusive<u64>>,
}

pub struct Timeline<F> {
    stamp: F,
    /// The stretches between falls of time, oldest first. None is empty.
    runs: Vec<Range<u64>>,
    /// A stamp from here on is in the future.
    future_ms: u64,
    /// None for an archive.
    pub present: Option<Stamp>,
    /// What the main ledger takes for a block now. None for an archive.
    pub block_ms: Option<u64>,
}

/// Snapshots with doubtful stamps, and the times between which they would truly lie.
struct Doubt {
    snapshots: Range<u64>,
    times_ms: RangeInclusive<u64>,
}

impl<F: AsyncFn(u64) -> Result<Stamp>> Timeline<F> {
    pub async fn new(mut snapshots: Range<u64>, now_ms: u64, stamp: F) -> Result<Self> {
        let mut runs = Vec::new();
        while !snapshots.is_empty() {
            let start = stamp(snapshots.end - 1).await?.sorted_from.max(snapshots.start);
            runs.push(start..snapshots.end);
            snapshots.end = start;
        }
        runs.reverse();
        Ok(Self { stamp, runs, future_ms: now_ms + TIME_SLACK_MS, present: None, block_ms: None })
    }

    /// Whether a snapshot shows that the head has got past this time.
    pub async fn has_passed(&self, time_ms: u64) -> Result<bool> {
        let Some(run) = self.runs.last() else { return Ok(false) };
        Ok(self.first_at(run, time_ms).await? < self.first_at(run, self.future_ms).await?)
    }

    /// With right clocks each end is the first snapshot from its time on, so periods that meet join.
    pub async fn cover(&self, period_ms: Range<u64>) -> Result<Cover> {
        let cover = self.cover_by_stamps(period_ms.clone()).await?;
        for (option, time_ms, next) in [
            ("--from", period_ms.start, cover.snapshots.start),
            ("--to", period_ms.end, cover.snapshots.end),
        ] {
            if (1..u64::MAX).contains(&time_ms)
                && let Some(other) = self.next_by_heights(&cover, next, time_ms).await?
            {
                bail!(
                    "the members' clocks and the main ledger's heights disagree on where {option} \
                     lies. History does not show whether a stall, a pause of the ledger or wrong \
                     clocks are the cause. Give a snapshot number, and the same one in the \
                     statement that meets this one: {} if the clocks were right, or {} by the heights",
                    next - 1,
                    other - 1
                );
            }
        }
        Ok(cover)
    }

    async fn cover_by_stamps(&self, period_ms: Range<u64>) -> Result<Cover> {
        let period_ms = period_ms.start.min(self.future_ms)..period_ms.end.min(self.future_ms);
        let mut place = self.runs.first().map_or(1, |run| run.start);
        let (mut stamped, mut doubts) = (Vec::new(), self.doubts().await?);
        for run in &self.runs {
            let start = self.first_at(run, period_ms.start).await?;
            let end = self.first_at(run, period_ms.end).await?;
            stamped.push(start..end);
            place = if end > run.start { end } else { place };
        }
        if let Some(last) = self.runs.last() {
            let first_sure = self.first(last, |stamp| stamp.is_ledgers).await?;
            doubts.iter_mut().for_each(|it| it.snapshots.end = it.snapshots.end.min(first_sure));
            doubts.push(self.ahead_of(last, self.future_ms).await?);
        }
        doubts.retain(|Doubt { times_ms, .. }| {
            *times_ms.start() < period_ms.end && period_ms.start <= *times_ms.end()
        });
        let doubtful = hull(doubts.into_iter().map(|doubt| doubt.snapshots));
        let snapshots = hull(stamped.into_iter().chain(doubtful.clone())).unwrap_or(place..place);
        Ok(Cover { snapshots, doubtful: doubtful.map(|it| it.start..=it.end - 1) })
    }

    /// Where time falls, either the clocks before were ahead, or those after were behind.
    async fn doubts(&self) -> Result<Vec<Doubt>> {
        let mut doubts = Vec::new();
        let all = self.all();
        for [before, after] in self.runs.array_windows() {
            let peak_ms = self.time_ms(after.start - 1).await?;
            doubts.push(self.ahead_of(before, self.time_ms(after.start).await?).await?);
            let end = self.first_at(after, peak_ms).await?;
            let next_ms = if end < all.end { self.time_ms(end).await? } else { u64::MAX };
            doubts.push(Doubt {
                snapshots: after.start..end,
                times_ms: peak_ms..=next_ms.max(peak_ms),
            });
        }
        Ok(doubts)
    }

    /// The end of a run that is known to have been over by `over_ms`.
    async fn ahead_of(&self, run: &Range<u64>, over_ms: u64) -> Result<Doubt> {
        let start = self.first_at(run, over_ms).await?;
        let since_ms = if start > run.start { self.time_ms(start - 1).await? } else { 0 };
        Ok(Doubt { snapshots: start..run.end, times_ms: since_ms..=over_ms })
    }

    fn all(&self) -> Range<u64> {
        hull(self.runs.iter().cloned()).unwrap_or_default()
    }

    async fn time_ms(&self, number: u64) -> Result<u64> {
        Ok((self.stamp)(number).await?.time_ms)
    }

    async fn first_at(&self, run: &Range<u64>, time_ms: u64) -> Result<u64> {
        self.first(run, |stamp| stamp.time_ms >= time_ms).await
    }

    /// The run's end if there is none.
    async fn first(&self, run: &Range<u64>, is_past: impl Fn(Stamp) -> bool) -> Result<u64> {
        let Range { mut start, mut end } = *run;
        while start < end {
            let middle = start + (end - start) / 2;
            match is_past((self.stamp)(middle).await?) {
                true => end = middle,
                false => start = middle + 1,
            }
        }
        Ok(start)
    }
}

fn hull(ranges: impl Iterator<Item = Range<u64>>) -> Option<Range<u64>> {
    ranges.filter(|it| !it.is_empty()).reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))
}

#[cfg(test)]
mod tests;
