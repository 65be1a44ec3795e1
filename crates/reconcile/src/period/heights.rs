//! Holds stamps against the main ledger's height, which is the only second clock.
//!
//! Stalls, pauses of the ledger and lost links to it also set the two apart. Periods must join
//! across any number of those, so a stamp is doubted only where they cannot be the cause.

use std::ops::Range;

use anyhow::Result;
use headwater_format::limits::MAX_OPEN_ROUNDS;

use super::{Doubt, Stamp, Timeline};

/// Below this many blocks, a gap in time is too short to hold against the main ledger's pace.
const TELLING_BLOCKS: f64 = 20.0;
/// Blocks may come this much quicker than they have been seen to.
const PACE_MARGIN: f64 = 1.125;
/// A longer leap in a young head is taken for clocks that were unset, and not for a pause.
const LONGEST_PAUSE_MS: f64 = 30.0 * 24.0 * 3_600_000.0;

/// A snapshot's number and stamp.
type Probe = (u64, Stamp);

impl Stamp {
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

impl<F: AsyncFn(u64) -> Result<Stamp>> Timeline<F> {
    /// A version 1 time stands still while the clocks are behind it, and the main ledger does not.
    pub(super) async fn standstill_before(
        &self,
        run: &Range<u64>,
        next: u64,
    ) -> Result<Option<Doubt>> {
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
    pub(super) async fn leap_past(
        &self,
        run: &Range<u64>,
        next: u64,
        end_ms: u64,
    ) -> Result<Option<Doubt>> {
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
            let expected = before.ms_to(after) * blocks_per_ms;
            let pace = match expected >= TELLING_BLOCKS.max(2.0 * before.blocks_to(after)) {
                true if after.may_fall => self.pace_if_false_leap(run, number, next).await?,
                has_leapt => has_leapt.then_some(blocks_per_ms),
            };
            if let Some(pace) = pace {
                let most = end_ms.abs_diff(before.time_ms) as f64 * pace + TELLING_BLOCKS;
                let end = self.first(&(next..run.end), |it| before.blocks_to(it) > most).await?;
                return Ok(Some(Doubt {
                    snapshots: number + 1..end,
                    times_ms: before.time_ms..=end_ms,
                }));
            }
        }
        Ok(None)
    }

    /// A false time that never fell was put right in an idle stretch, where the height then outran
    /// the time by as much.
    async fn pace_if_false_leap(
        &self,
        run: &Range<u64>,
        from: u64,
        to: u64,
    ) -> Result<Option<f64>> {
        let (before, after) = ((self.stamp)(from).await?, (self.stamp)(to).await?);
        let (earlier, mut later) = (self.back_from(run, from).await?, self.on_from(run, to).await?);
        later.extend(self.present_after(run).await?.map(|present| (run.end, present)));
        let known = self.block_ms.map(|block_ms| 1.0 / block_ms as f64);
        for (at, [start, end]) in later.array_windows().enumerate() {
            let others =
                [&earlier[..], &later[..=at], &later[at + 1..]].into_iter().flat_map(paces);
            let Some(pace) = full_pace(others.collect(), known) else { continue };
            let lead = before.lead_to(after, pace);
            let least = TELLING_BLOCKS.max(lead / 2.0);
            if !(lead >= TELLING_BLOCKS / 2.0 && -start.1.lead_to(end.1, pace) >= least) {
                continue;
            }
            let [(_, start), (number, end)] = self.step_that_gains([*start, *end], pace).await?;
            let gain = -start.lead_to(end, pace * PACE_MARGIN);
            if gain >= least
                && !self.ends_stall(run, from, pace, lead).await?
                && !self.may_be_in_stall(run, number, pace, gain).await?
                && !self.may_be_stale(run, start, pace, gain).await?
            {
                return Ok(Some(pace));
            }
        }
        Ok(None)
    }

    /// Two snapshots in a row, between which the height gains on the time.
    async fn step_that_gains(&self, [mut a, mut b]: [Probe; 2], pace: f64) -> Result<[Probe; 2]> {
        while a.0 + 1 < b.0 {
            let number = a.0.midpoint(b.0);
            let middle = (self.stamp)(number).await?;
            match a.1.lead_to(middle, pace) <= middle.lead_to(b.1, pace) {
                true => b = (number, middle),
                false => a = (number, middle),
            }
        }
        Ok([a, b])
    }

    /// Rounds that waited in a stall have the time of its start, and the height of its end.
    async fn ends_stall(&self, run: &Range<u64>, last: u64, pace: f64, lead: f64) -> Result<bool> {
        let stamps =
            self.stamps(last.saturating_sub(MAX_OPEN_ROUNDS).max(run.start)..last + 1).await?;
        Ok(stamps.array_windows().any(|[a, b]| a.lead_to(*b, pace) <= -lead / 2.0))
    }

    /// The time then catches up with the height as soon as those rounds are through.
    async fn may_be_in_stall(
        &self,
        run: &Range<u64>,
        number: u64,
        pace: f64,
        gain: f64,
    ) -> Result<bool> {
        if number == run.end {
            // The present waits for nothing.
            return Ok(false);
        }
        let end = run.end.min(number + MAX_OPEN_ROUNDS + 1);
        let mut stamps = self.stamps(number..end).await?;
        if end == run.end {
            stamps.extend(self.present_after(run).await?);
        }
        let first = stamps[0];
        let mut waited =
            stamps.array_windows().take_while(|[it, _]| first.blocks_to(*it) < TELLING_BLOCKS);
        Ok(stamps.len() == 1 || waited.any(|[_, next]| first.lead_to(*next, pace) >= gain / 2.0))
    }

    /// Members that are cut off from the ledger go on sealing the last height that they saw.
    async fn may_be_stale(
        &self,
        run: &Range<u64>,
        last: Stamp,
        pace: f64,
        gain: f64,
    ) -> Result<bool> {
        let first = self.first(run, |it| it.height >= last.height).await?;
        let seen = (self.stamp)(first.saturating_sub(1).max(run.start)).await?;
        Ok(seen.lead_to(last, pace) >= gain / 2.0)
    }

    /// Clocks that were unset when the head began leave no fall, but only a leap to `next`.
    pub(super) async fn behind_from_the_start(
        &self,
        run: &Range<u64>,
        next: u64,
    ) -> Result<Option<Doubt>> {
        if run.start != 1 || next == 1 || next == run.end {
            return Ok(None);
        }
        let (last, after) = ((self.stamp)(next - 1).await?, (self.stamp)(next).await?);
        if last.ms_to(after) < LONGEST_PAUSE_MS {
            return Ok(None);
        }
        let Some(pace) = self.usual_pace(&[self.on_from(run, next).await?]) else {
            return Ok(None);
        };
        let age_ms = ((self.stamp)(1).await?.blocks_to(after) + TELLING_BLOCKS) / pace;
        let times_ms = after.time_ms.saturating_sub(age_ms as u64)..=after.time_ms;
        let is_unset = last.lead_to(after, pace) / pace >= LONGEST_PAUSE_MS.max(age_ms);
        Ok(is_unset.then_some(Doubt { snapshots: 1..next, times_ms }))
    }

    /// Version 1 clocks that stay behind stand still at first, and leap when they are put right.
    /// `next` is the run's first snapshot from `start_ms` on.
    pub(super) async fn long_behind(
        &self,
        run: &Range<u64>,
        next: u64,
        start_ms: u64,
    ) -> Result<Option<Doubt>> {
        let Some([earlier, later]) = self.around_version_1(run, next).await? else {
            return Ok(None);
        };
        let Some((still, error_ms)) = self.lasting_error(run, earlier, later).await? else {
            return Ok(None);
        };
        let first = self.first_at(run, start_ms.saturating_sub(error_ms)).await?;
        Ok(Some(Doubt {
            snapshots: first.max(still.start + 1)..next,
            times_ms: start_ms..=start_ms,
        }))
    }

    /// Those that stay ahead do the same in the other order.
    pub(super) async fn long_ahead(
        &self,
        run: &Range<u64>,
        next: u64,
        end_ms: u64,
    ) -> Result<Option<Doubt>> {
        let Some([earlier, later]) = self.around_version_1(run, next + 1).await? else {
            return Ok(None);
        };
        let Some((still, error_ms)) = self.lasting_error(run, later, earlier).await? else {
            return Ok(None);
        };
        let (end, last_ms) =
            (self.first_at(run, end_ms + error_ms).await?, end_ms.saturating_sub(1));
        Ok(Some(Doubt { snapshots: next..end.min(still.end), times_ms: last_ms..=last_ms }))
    }

    /// Probes both ways from the snapshot before `next`.
    async fn around_version_1(
        &self,
        run: &Range<u64>,
        next: u64,
    ) -> Result<Option<[Vec<Probe>; 2]>> {
        if next <= run.start || next > run.end || (self.stamp)(next - 1).await?.may_fall {
            return Ok(None);
        }
        Ok(Some([self.back_from(run, next - 1).await?, self.on_from(run, next - 1).await?]))
    }

    /// A standstill on one side that was no stall, if the other has a leap to match it, and by how
    /// much the clocks between them were wrong at most.
    async fn lasting_error(
        &self,
        run: &Range<u64>,
        one: Vec<Probe>,
        other: Vec<Probe>,
    ) -> Result<Option<(Range<u64>, u64)>> {
        let sides = [one, other];
        let Some(pace) = self.usual_pace(&sides) else { return Ok(None) };
        let here = sides[0][0];
        let in_order = |far: &Probe| if far.0 < here.0 { [*far, here] } else { [here, *far] };
        let lead = |[a, b]: [Probe; 2]| a.1.lead_to(b.1, pace);
        let mut stretches = sides[0].iter().map(in_order);
        let Some(stretch) = stretches.find(|it| lead(*it) <= -TELLING_BLOCKS) else {
            return Ok(None);
        };
        let [(_, Stamp { time_ms, .. }), _] = self.step_that_gains(stretch, pace).await?;
        let still = self.first_at(run, time_ms).await?..self.first_at(run, time_ms + 1).await?;
        let blocks = (self.stamp)(still.start).await?.blocks_to((self.stamp)(still.end - 1).await?);
        let leap = sides[1].iter().map(|far| lead(in_order(far))).fold(0.0, f64::max);
        let is_error = blocks >= TELLING_BLOCKS
            && leap >= blocks / 2.0
            && !self.may_be_in_stall(run, still.end - 1, pace, blocks).await?;
        Ok(is_error.then(|| (still, (blocks.max(leap) / pace) as u64)))
    }

    /// In blocks a millisecond.
    fn usual_pace(&self, sides: &[Vec<Probe>]) -> Option<f64> {
        let all = sides.iter().flat_map(|side| paces(side));
        let mut all: Vec<_> = all.filter(|pace| pace.is_finite()).collect();
        all.sort_by(f64::total_cmp);
        all.get(all.len() / 2).copied().or(self.block_ms.map(|block_ms| 1.0 / block_ms as f64))
    }

    /// That snapshot, those 1, 2, 4 and more before it, and the run's first.
    async fn back_from(&self, run: &Range<u64>, number: u64) -> Result<Vec<Probe>> {
        self.probes(number - run.start, |steps| number - steps).await
    }

    async fn on_from(&self, run: &Range<u64>, number: u64) -> Result<Vec<Probe>> {
        self.probes(run.end - 1 - number, |steps| number + steps).await
    }

    async fn probes(&self, most: u64, number: impl Fn(u64) -> u64) -> Result<Vec<Probe>> {
        let steps = [0].into_iter().chain((0..u64::BITS).map(|power| 1 << power));
        let mut probes = Vec::new();
        for number in steps.take_while(|steps| *steps < most).chain([most]).map(number) {
            probes.push((number, (self.stamp)(number).await?));
        }
        Ok(probes)
    }

    async fn stamps(&self, numbers: Range<u64>) -> Result<Vec<Stamp>> {
        let mut stamps = Vec::new();
        for number in numbers {
            stamps.push((self.stamp)(number).await?);
        }
        Ok(stamps)
    }

    async fn present_after(&self, run: &Range<u64>) -> Result<Option<Stamp>> {
        let last = (self.stamp)(run.end - 1).await?;
        Ok(self.present.filter(|it| it.time_ms >= last.time_ms))
    }
}

/// In blocks a millisecond, of each stretch between two probes that is long enough to tell.
fn paces(probes: &[Probe]) -> impl Iterator<Item = f64> {
    probes.array_windows().filter_map(|[(_, a), (_, b)]| {
        let blocks = a.height.abs_diff(b.height) as f64;
        (blocks >= TELLING_BLOCKS).then(|| blocks / a.ms_to(*b))
    })
}

/// A pause only ever lowers a stretch's pace, so this is the fastest. That one may have had a pause
/// too, unless a second keeps up with it or the ledger's own pace is `known`.
fn full_pace(paces: Vec<f64>, known: Option<f64>) -> Option<f64> {
    let fastest = paces.iter().copied().chain(known).fold(0.0, f64::max);
    let as_fast = paces.iter().filter(|pace| *pace * PACE_MARGIN >= fastest);
    (known.is_some() || as_fast.count() >= 2).then_some(fastest)
}
