//! Which snapshots a period of time covers, also where the members' clocks were wrong.
//!
//! A statement is one unbroken run of snapshots. It takes in every snapshot that is stamped within
//! the period, and every one with a doubtful stamp that may truly lie within it.

use std::ops::{Range, RangeInclusive};

use anyhow::Result;
use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_format::{Header, TIME_SLACK_MS};

/// Below this many blocks, a gap in time is too short to hold against the main ledger's pace.
const TELLING_BLOCKS: f64 = 20.0;

/// What a header says about when it was made.
#[derive(Clone, Copy)]
pub struct Stamp {
    time_ms: u64,
    height: u64,
    /// Times never fall from this snapshot up to the stamp's own.
    sorted_from: u64,
    /// It is not of version 1.
    may_fall: bool,
}

impl From<&Header> for Stamp {
    fn from(header: &Header) -> Self {
        let sorted_from = header.time_fall().map_or(0, |fall| fall.number.min(header.number));
        Self {
            time_ms: header.time_ms,
            height: header.ledger_height,
            sorted_from,
            may_fall: !header.is_v1(),
        }
    }
}

impl Stamp {
    /// The time, and the main ledger's final height, as they are now.
    pub fn present(time_ms: u64, height: u64) -> Self {
        Self { time_ms, height, sorted_from: 0, may_fall: true }
    }

    fn blocks_to(self, later: Self) -> f64 {
        later.height.saturating_sub(self.height) as f64
    }

    fn ms_to(self, later: Self) -> f64 {
        later.time_ms.abs_diff(self.time_ms) as f64
    }

    /// By how many blocks time has outrun the main ledger up to `later`.
    fn lead_to(self, later: Self, blocks_per_ms: f64) -> f64 {
        self.ms_to(later) * blocks_per_ms - self.blocks_to(later)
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
        Ok(Self { stamp, runs, future_ms: now_ms + TIME_SLACK_MS, present: None })
    }

    /// Whether a snapshot shows that the head has got past this time.
    pub async fn has_passed(&self, time_ms: u64) -> Result<bool> {
        let Some(run) = self.runs.last() else { return Ok(false) };
        Ok(self.first_at(run, time_ms).await? < self.first_at(run, self.future_ms).await?)
    }

    pub async fn cover(&self, period_ms: Range<u64>) -> Result<Cover> {
        let period_ms = period_ms.start.min(self.future_ms)..period_ms.end.min(self.future_ms);
        let mut place = self.runs.first().map_or(1, |run| run.start);
        let (mut stamped, mut doubts) = (Vec::new(), self.doubts().await?);
        for run in &self.runs {
            let start = self.first_at(run, period_ms.start).await?;
            let end = self.first_at(run, period_ms.end).await?;
            stamped.push(start..end);
            // The period before has those too.
            let shared = self.leap_past(run, start, period_ms.start).await?;
            doubts.extend(shared.map(|Doubt { snapshots, times_ms }| Doubt {
                snapshots: snapshots.start.max(start)..snapshots.end.min(end),
                times_ms,
            }));
            doubts.extend(self.leap_past(run, end, period_ms.end).await?);
            for next in [start, end] {
                doubts.extend(self.standstill_before(run, next).await?);
            }
            place = if end > run.start { end } else { place };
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
        let all =
            self.runs.first().map_or(0, |run| run.start)..self.runs.last().map_or(0, |run| run.end);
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
        if let Some(last) = self.runs.last() {
            doubts.push(self.ahead_of(last, self.future_ms).await?);
        }
        Ok(doubts)
    }

    /// The end of a run that is known to have been over by `over_ms`.
    async fn ahead_of(&self, run: &Range<u64>, over_ms: u64) -> Result<Doubt> {
        let start = self.first_at(run, over_ms).await?;
        let since_ms = if start > run.start { self.time_ms(start - 1).await? } else { 0 };
        Ok(Doubt { snapshots: start..run.end, times_ms: since_ms..=over_ms })
    }

    /// A version 1 time stands still while the clocks are behind it, and the main ledger does not.
    async fn standstill_before(&self, run: &Range<u64>, next: u64) -> Result<Option<Doubt>> {
        if next <= run.start {
            return Ok(None);
        }
        let last = (self.stamp)(next - 1).await?;
        if last.may_fall {
            return Ok(None);
        }
        let first = self.first_at(run, last.time_ms).await?;
        let until_ms = if next < run.end { self.time_ms(next).await? } else { u64::MAX };
        let doubt = Doubt { snapshots: first + 1..next, times_ms: last.time_ms..=until_ms };
        Ok(((self.stamp)(first).await?.blocks_to(last) >= TELLING_BLOCKS).then_some(doubt))
    }

    /// A time that ran ahead looks sound once that date has come, unless it fell before. But the main
    /// ledger did not leap with it. `next` is the run's first snapshot from `end_ms` on.
    async fn leap_past(&self, run: &Range<u64>, next: u64, end_ms: u64) -> Result<Option<Doubt>> {
        // A leap back up from clocks that were behind is no error, and those are in doubt already.
        let peak_ms =
            if self.runs.first() == Some(run) { 0 } else { self.time_ms(run.start - 1).await? };
        let run = &(self.first_at(run, peak_ms).await?..run.end);
        if next <= run.start || next == run.end {
            return Ok(None);
        }
        let (first, last) = ((self.stamp)(run.start).await?, (self.stamp)(run.end - 1).await?);
        let blocks_per_ms = first.blocks_to(last) / first.ms_to(last);
        let after = (self.stamp)(next).await?;
        // The leap may be some snapshots back, so it looks twice as far each time.
        let earlier = (0..u64::BITS).map_while(|power| next.checked_sub(1 << power));
        for number in earlier.take_while(|number| run.contains(number)) {
            let before = (self.stamp)(number).await?;
            let expected = |until_ms: u64| until_ms.abs_diff(before.time_ms) as f64 * blocks_per_ms;
            if expected(after.time_ms) >= TELLING_BLOCKS.max(2.0 * before.blocks_to(after))
                && (!after.may_fall || self.is_false_leap(run, number, next).await?)
            {
                let is_later = |it: Stamp| before.blocks_to(it) > expected(end_ms) + TELLING_BLOCKS;
                let snapshots = number + 1..self.first(&(next..run.end), is_later).await?;
                return Ok(Some(Doubt { snapshots, times_ms: before.time_ms..=end_ms }));
            }
        }
        Ok(None)
    }

    /// Sound clocks also outrun the height: after a stall, and over a pause of the ledger. A false
    /// time that never fell was put right in an idle stretch, where the height then made up for it.
    async fn is_false_leap(&self, run: &Range<u64>, from: u64, to: u64) -> Result<bool> {
        let (first, last) = ((self.stamp)(run.start).await?, (self.stamp)(run.end - 1).await?);
        let (before, after) = ((self.stamp)(from).await?, (self.stamp)(to).await?);
        let blocks_per_ms = (first.blocks_to(last) / first.ms_to(last)).max(
            (first.blocks_to(before) + after.blocks_to(last))
                / (first.ms_to(before) + after.ms_to(last)),
        );
        let lead = before.lead_to(after, blocks_per_ms);
        let makes_up = |from: Stamp, to: Stamp| from.lead_to(to, blocks_per_ms) <= -lead / 2.0;

        // Rounds that waited in a stall have the time of its start, and the height of its end.
        let mut later = before;
        for number in (from.saturating_sub(MAX_OPEN_ROUNDS).max(run.start)..from).rev() {
            let earlier = (self.stamp)(number).await?;
            if makes_up(earlier, later) {
                return Ok(false);
            }
            later = earlier;
        }
        let numbers = (0..u64::BITS).map_while(|power| to.checked_add(1 << power));
        for number in numbers.take_while(|number| run.contains(number)) {
            if makes_up(after, (self.stamp)(number).await?) {
                return Ok(true);
            }
        }
        let mut ends =
            [last].into_iter().chain(self.present.filter(|it| it.time_ms >= last.time_ms));
        Ok(ends.any(|end| makes_up(after, end)))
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
