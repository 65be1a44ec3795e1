use super::*;

const HOUR_MS: u64 = 3_600_000;
const BLOCKS_PER_HOUR: u64 = 180;
const YEAR: i64 = 8760;
const START: u64 = 500_000;

/// Snapshot n is truly made in hour `START + n`. The clocks are `error` hours off for `wrong`.
/// Those below `v2_from` have version 1, whose time never falls.
fn stamps(count: u64, wrong: Range<u64>, error: i64, v2_from: u64) -> Vec<Stamp> {
    let mut stamps = vec![at(0, 0)];
    for number in 1..=count {
        let hour =
            (START + number).strict_add_signed(if wrong.contains(&number) { error } else { 0 });
        let (last, clock_ms) = (stamps[stamps.len() - 1], hour * HOUR_MS);
        let (time_ms, sorted_from) = match number >= v2_from && clock_ms < last.time_ms {
            true => (clock_ms, number),
            false => (clock_ms.max(last.time_ms), last.sorted_from),
        };
        let height = number * BLOCKS_PER_HOUR;
        stamps.push(Stamp {
            time_ms,
            height,
            sorted_from,
            may_fall: number >= v2_from,
            is_ledgers: false,
        });
    }
    stamps
}

/// For the true hours of these snapshots, just after the last one was made.
async fn cover(stamps: &[Stamp], hours: Range<u64>) -> Cover {
    let (count, ms) = (stamps.len() as u64, |hour| (START + hour) * HOUR_MS);
    let stamp = async |number: u64| Ok(stamps[number as usize]);
    let timeline = Timeline::new(1..count, ms(count), stamp).await.unwrap();
    widest(&timeline, ms(hours.start)..ms(hours.end)).await
}

/// A statement must get the same cover. It may be refused only if that has doubtful snapshots.
async fn widest(timeline: &Timeline<impl AsyncFn(u64) -> Result<Stamp>>, ms: Range<u64>) -> Cover {
    let widest = timeline.widest_cover(ms.clone()).await.unwrap();
    match timeline.cover(ms).await {
        Ok(cover) => assert_eq!(cover, widest),
        Err(why) => assert!(widest.doubtful.is_some(), "{why}"),
    }
    widest
}

fn periods(count: u64) -> impl Iterator<Item = Range<u64>> {
    (1..=count).flat_map(move |from| (from + 1..=count + 1).map(move |to| from..to))
}

#[tokio::test]
async fn sound_clocks_give_exactly_the_period() {
    let stamps = stamps(20, 0..0, 0, 10);
    for hours in periods(20).chain([5..5, 21..21]) {
        assert_eq!(cover(&stamps, hours.clone()).await, Cover { snapshots: hours, doubtful: None });
    }
}

#[tokio::test]
async fn no_clock_error_makes_a_period_miss_a_snapshot() {
    for (wrong, error, v2_from) in [1..2, 8..9, 8..11, 20..21]
        .into_iter()
        .flat_map(|wrong| [YEAR, 6, -6, -YEAR].map(|error| (wrong.clone(), error)))
        .flat_map(|(wrong, error)| [1, 13, 99].map(|v2_from| (wrong.clone(), error, v2_from)))
    {
        // A pause of the ledger, or a stall, leaves the same headers as a first stamp a little off.
        if (wrong.start, error.abs()) == (1, 6) {
            continue;
        }
        let stamps = stamps(20, wrong.clone(), error, v2_from);
        for hours in periods(20) {
            let Cover { snapshots, .. } = cover(&stamps, hours.clone()).await;
            assert!(
                snapshots.start <= hours.start && hours.end <= snapshots.end,
                "{hours:?} gave {snapshots:?}, with {wrong:?} off by {error}, and version 2 from {v2_from}"
            );
        }
    }
}

#[tokio::test]
async fn one_wrong_round_widens_only_the_periods_next_to_it_and_is_named() {
    for error in [YEAR, -YEAR] {
        let stamps = stamps(20, 8..9, error, 1);
        for hours in [2..6, 11..15] {
            assert_eq!(
                cover(&stamps, hours.clone()).await,
                Cover { snapshots: hours, doubtful: None }
            );
        }
        assert_eq!(cover(&stamps, 5..12).await, Cover { snapshots: 5..12, doubtful: Some(8..=8) });
    }
}

#[tokio::test]
async fn a_stamp_in_the_future_does_not_show_that_a_period_is_over() {
    let (stamps, ms) = (stamps(9, 8..9, YEAR, 99), |hour| (START + hour) * HOUR_MS);
    let timeline =
        Timeline::new(1..10, ms(12), async |at: u64| Ok(stamps[at as usize])).await.unwrap();
    assert!(
        timeline.has_passed(ms(7)).await.unwrap() && !timeline.has_passed(ms(11)).await.unwrap()
    );
}

fn at(time_ms: u64, height: u64) -> Stamp {
    Stamp { time_ms, height, sorted_from: 0, may_fall: true, is_ledgers: false }
}

/// Of snapshots whose time and height each move on by so many hours, for before and after `cut`.
async fn both_sides(steps: &[(u64, u64)], cut: u64) -> [Cover; 2] {
    both_sides_in_version(2, steps, cut).await
}

async fn both_sides_in_version(version: u8, steps: &[(u64, u64)], cut: u64) -> [Cover; 2] {
    let (timeline, cut_ms) = (timeline_of(version, steps).await, (START + cut) * HOUR_MS);
    let cover = async |period_ms| widest(&timeline, period_ms).await;
    [cover(0..cut_ms).await, cover(cut_ms..u64::MAX).await]
}

async fn timeline_of(
    version: u8,
    steps: &[(u64, u64)],
) -> Timeline<impl AsyncFn(u64) -> Result<Stamp>> {
    let mut stamps = vec![at(START * HOUR_MS, 0)];
    for (time, height) in steps {
        let last = stamps[stamps.len() - 1];
        stamps.push(at(last.time_ms + time * HOUR_MS, last.height + height * BLOCKS_PER_HOUR));
    }
    let snapshots = 1..stamps.len() as u64;
    let stamp =
        async move |number: u64| Ok(Stamp { may_fall: version > 1, ..stamps[number as usize] });
    Timeline::new(snapshots, 2 * START * HOUR_MS, stamp).await.unwrap()
}

const PLAIN: [(u64, u64); 8] = [(1, 1); 8];

#[tokio::test]
async fn periods_join_across_stalls_and_a_pause_of_the_ledger() {
    // The rounds that wait have the time of the stall's start, and the height of its end.
    let (stall, pause) = ([(0, 9), (0, 0), (0, 0), (10, 1)], [(10, 1)]);
    for parts in [&[&stall[..]][..], &[&pause], &[&stall, &[(1, 1)], &stall]] {
        let steps = [&PLAIN[..], &parts.concat(), &PLAIN].concat();
        for cut in 2..26 {
            let [before, after] = both_sides(&steps, cut).await;
            assert_eq!(before.snapshots.end, after.snapshots.start, "{steps:?} at {cut}");
            assert_eq!((before.doubtful, after.doubtful), (None, None));
        }
    }
}

#[tokio::test]
async fn clocks_that_were_put_right_in_an_idle_time_are_named_on_both_sides() {
    let steps = [&PLAIN[..], &[(10, 1), (1, 1), (1, 10)], &PLAIN].concat();
    let [before, after] = both_sides(&steps, 12).await;
    assert_eq!(before, Cover { snapshots: 1..11, doubtful: Some(9..=10) });
    assert_eq!(after, Cover { snapshots: 9..20, doubtful: Some(9..=10) });
}

#[tokio::test]
async fn a_version_1_time_that_stood_still_makes_no_period_miss_a_snapshot() {
    for wrong in [8..9, 8..11] {
        assert_none_is_missed(&stamps(20, wrong, -YEAR, 99), "it is missed").await;
    }
}

async fn assert_none_is_missed(stamps: &[Stamp], why: &str) {
    for hours in periods(20) {
        let Cover { snapshots, .. } = cover(stamps, hours.clone()).await;
        let has_all = snapshots.start <= hours.start && hours.end <= snapshots.end;
        assert!(has_all, "{why}: {hours:?} gave {snapshots:?}");
    }
}

#[tokio::test]
async fn periods_join_across_any_two_faults_that_leave_the_clocks_right() {
    let faults: [&[(u64, u64)]; 9] = [
        &[(10, 1)],
        &[(40, 1)],
        &[(0, 9), (0, 0), (10, 1)],
        &[(0, 9), (3, 0), (3, 0), (4, 1)],
        &[(30, 39), (20, 11)],
        // The members are cut off from a ledger that goes on.
        &[(3, 0), (3, 0), (3, 0), (1, 10)],
        &[(10, 1), (1, 10)],
        // An idle time, also with blocks a little quicker than usual.
        &[(200, 200)],
        &[(200, 210)],
    ];
    for (first, second) in faults.iter().flat_map(|first| faults.map(|second| (first, second))) {
        for (between, after) in [(1, 0), (3, 1), (2, 8), (8, 70)] {
            let plain = |count| vec![(1, 1); count];
            let steps = [&plain(4), *first, &plain(between), second, &plain(after)].concat();
            for cut in 2..steps.iter().map(|(time, _)| time).sum() {
                let [before, after] = both_sides(&steps, cut).await;
                assert_eq!(before.snapshots.end, after.snapshots.start, "{steps:?} at {cut}");
                assert_eq!((before.doubtful, after.doubtful), (None, None));
            }
        }
    }
}

#[tokio::test]
async fn periods_of_a_quiet_head_join_although_only_one_stretch_has_no_pause() {
    let (pause, idle, burst) = ((14, 1), (60, 60), (0, 0));
    for paused in [&[(12, 6)][..], &[(12, 6), (30, 5)], &[(12, 3), burst, (12, 8)]] {
        let steps = [&[burst], paused, &[pause, burst, idle, burst]].concat();
        for cut in 1..steps.iter().map(|(time, _)| time).sum() {
            let [before, after] = both_sides(&steps, cut).await;
            assert_eq!(before.snapshots.end, after.snapshots.start, "{steps:?} at {cut}");
            assert_eq!((before.doubtful, after.doubtful), (None, None));
        }
    }
}

fn one_stall() -> Vec<(u64, u64)> {
    [&PLAIN[..], &[(0, 9), (0, 0), (0, 0), (10, 1)], &PLAIN].concat()
}

#[tokio::test]
async fn periods_share_only_named_snapshots_at_a_stall_under_version_1() {
    for cut in 2..26 {
        let [before, after] = both_sides_in_version(1, &one_stall(), cut).await;
        assert!(after.snapshots.start <= before.snapshots.end, "a gap at {cut}");
        for shared in after.snapshots.start..before.snapshots.end {
            let is_named =
                before.doubtful.iter().chain(&after.doubtful).any(|it| it.contains(&shared));
            assert!(is_named, "{shared} at {cut}");
        }
    }
}

#[tokio::test]
async fn clocks_that_were_put_right_since_the_last_snapshot_are_named() {
    let stamps = stamps(12, 10..13, 6, 1);
    let ms = |hour| (START + hour) * HOUR_MS;
    let stamp = async |number: u64| Ok(stamps[number as usize]);
    let mut timeline = Timeline::new(1..13, ms(20), stamp).await.unwrap();
    timeline.present = Some(Stamp::present(ms(20), 20 * BLOCKS_PER_HOUR));
    assert_eq!(widest(&timeline, 0..ms(13)).await.doubtful, Some(10..=12));
}

#[tokio::test]
async fn a_first_stamp_that_is_behind_is_doubted() {
    for (wrong, v2_from) in [(1..2, 1), (1..6, 1), (1..6, 99)] {
        assert_none_is_missed(&stamps(20, wrong, -YEAR, v2_from), "it is missed").await;
    }
}

#[tokio::test]
async fn version_1_clocks_that_stay_wrong_are_doubted() {
    for (wrong, error) in [(4..16, -2), (4..16, 2), (6..14, -3), (6..14, 3)] {
        let stamps = stamps(20, wrong, error, 99);
        assert_none_is_missed(&stamps, &format!("off by {error}")).await;
        assert_eq!(cover(&stamps, 19..20).await, Cover { snapshots: 19..20, doubtful: None });
    }
}

/// Every period has just the snapshots that are stamped within it, or has an end in `unclear` and is
/// refused with the number to give.
async fn assert_exact_or_refused(version: u8, steps: &[(u64, u64)], unclear: RangeInclusive<u64>) {
    let (timeline, ms) = (timeline_of(version, steps).await, |hour| (START + hour) * HOUR_MS);
    let hour_of = |number: usize| steps[..number].iter().map(|(time, _)| time).sum::<u64>();
    let first_from = |hour| 1 + (1..=steps.len()).filter(|it| hour_of(*it) < hour).count() as u64;
    for hours in periods(hour_of(steps.len())) {
        let exact = first_from(hours.start)..first_from(hours.end);
        match timeline.cover(ms(hours.start)..ms(hours.end)).await {
            Ok(cover) => assert_eq!(cover.snapshots, exact, "for {hours:?}"),
            Err(why) => {
                let names = |next: u64| why.to_string().contains(&format!(": {} if", next - 1));
                assert!(names(exact.start) || names(exact.end), "{hours:?}: {why}");
                assert!(
                    unclear.contains(&hours.start) || unclear.contains(&hours.end),
                    "{hours:?}"
                );
            }
        }
    }
}

/// Version 1 clocks that are behind for a while leave the very same headers. The stall lasts from
/// hour 8 to 18, and the stamps after its leap are in doubt for nearly as long again.
#[tokio::test]
async fn periods_join_or_are_refused_at_a_stall_under_version_1() {
    assert_exact_or_refused(1, &one_stall(), 9..=25).await;
}

/// On a ledger of half the pace, clocks that leap and are put right leave the very same headers.
#[tokio::test]
async fn periods_of_an_archive_join_or_are_refused_if_pauses_slow_all_other_stretches_alike() {
    let (slowed, pause, idle, burst) = ((12, 6), (14, 1), (60, 60), (0, 0));
    assert_exact_or_refused(2, &[burst, slowed, slowed, pause, burst, idle, burst], 24..=38).await;
}

#[tokio::test]
async fn a_time_that_fell_widens_a_period_and_does_not_refuse_it() {
    let (stamps, ms) = (stamps(20, 8..9, -YEAR, 1), |hour| (START + hour) * HOUR_MS);
    let stamp = async |number: u64| Ok(stamps[number as usize]);
    let timeline = Timeline::new(1..21, ms(21), stamp).await.unwrap();
    let cover = timeline.cover(ms(5)..ms(9)).await.unwrap();
    assert_eq!(cover, Cover { snapshots: 5..9, doubtful: Some(8..=8) });
}

#[tokio::test]
async fn the_ledgers_time_is_not_doubted_after_a_pause_or_after_clocks_that_were_ahead() {
    for (wrong, error) in [(1..2, -YEAR), (5..8, YEAR)] {
        let mut stamps = stamps(20, wrong.clone(), error, 1);
        let first_sure = if error < 0 { 1 } else { wrong.end };
        stamps[first_sure as usize..].iter_mut().for_each(|stamp| stamp.is_ledgers = true);
        for hours in periods(20) {
            let doubtful = cover(&stamps, hours).await.doubtful;
            assert!(doubtful.is_none_or(|it| *it.end() < first_sure));
        }
    }
}

mod known_issues {
    use super::*;

    /// Before version 3, a pause of the main ledger after the first snapshot left the same headers.
    #[tokio::test]
    #[should_panic(expected = "known issue: an error that looks like a pause")]
    async fn a_first_stamp_that_is_a_day_behind_is_doubted() {
        let stamps = stamps(20, 1..2, -24, 1);
        assert_none_is_missed(&stamps, "known issue: an error that looks like a pause").await;
    }
}
