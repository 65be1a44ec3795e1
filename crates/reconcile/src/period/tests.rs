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
        stamps.push(Stamp { time_ms, height, sorted_from, is_ledgers: false });
    }
    stamps
}

fn ms(hour: u64) -> u64 {
    (START + hour) * HOUR_MS
}

/// From an archive, for the true hours of these snapshots, just after the last one was made.
async fn try_cover(stamps: &[Stamp], hours: Range<u64>) -> Result<Cover> {
    let (count, stamp) = (stamps.len() as u64, async |number: u64| Ok(stamps[number as usize]));
    Timeline::new(1..count, ms(count), stamp).await?.cover(ms(hours.start)..ms(hours.end)).await
}

async fn cover(stamps: &[Stamp], hours: Range<u64>) -> Cover {
    try_cover(stamps, hours).await.unwrap()
}

/// Every period is refused, or has all its snapshots and names any others that it has.
async fn assert_none_misleads(stamps: &[Stamp], why: &str) {
    for hours in periods(20) {
        let Ok(Cover { snapshots, doubtful }) = try_cover(stamps, hours.clone()).await else {
            continue;
        };
        let has_all = snapshots.start <= hours.start && hours.end <= snapshots.end;
        assert!(
            has_all && (snapshots == hours || doubtful.is_some()),
            "{why}: {hours:?} gave {snapshots:?}"
        );
    }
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
    for (wrong, error, v2_from) in [1..2, 1..6, 8..9, 8..11, 20..21]
        .into_iter()
        .flat_map(|wrong| [YEAR, 6, -6, -24, -YEAR].map(|error| (wrong.clone(), error)))
        .flat_map(|(wrong, error)| [1, 13, 99].map(|v2_from| (wrong.clone(), error, v2_from)))
    {
        let why = format!("{wrong:?} off by {error}, and version 2 from {v2_from}");
        assert_none_misleads(&stamps(20, wrong, error, v2_from), &why).await;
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
    let stamps = stamps(9, 8..9, YEAR, 99);
    let timeline =
        Timeline::new(1..10, ms(12), async |at: u64| Ok(stamps[at as usize])).await.unwrap();
    assert!(
        timeline.has_passed(ms(7)).await.unwrap() && !timeline.has_passed(ms(11)).await.unwrap()
    );
}

fn at(time_ms: u64, height: u64) -> Stamp {
    Stamp { time_ms, height, sorted_from: 0, is_ledgers: false }
}

/// An archive of snapshots whose time and height each move on by so many hours.
async fn timeline_of(steps: &[(u64, u64)]) -> Timeline<impl AsyncFn(u64) -> Result<Stamp>> {
    let mut stamps = vec![at(ms(0), 0)];
    for (time, height) in steps {
        let last = stamps[stamps.len() - 1];
        stamps.push(at(last.time_ms + time * HOUR_MS, last.height + height * BLOCKS_PER_HOUR));
    }
    let snapshots = 1..stamps.len() as u64;
    let stamp = async move |number: u64| Ok(stamps[number as usize]);
    Timeline::new(snapshots, ms(START), stamp).await.unwrap()
}

/// The hours at which periods cannot meet. At all others they join, just where the stamps say, and
/// a refusal names that place too.
async fn refused_hours(steps: &[(u64, u64)]) -> Vec<u64> {
    let (timeline, mut refused) = (timeline_of(steps).await, Vec::new());
    let hour_of = |number: usize| steps[..number].iter().map(|(time, _)| time).sum::<u64>();
    for cut in 1..=hour_of(steps.len()) {
        let next = 1 + (1..=steps.len()).filter(|it| hour_of(*it) < cut).count() as u64;
        let sides = [(0..ms(cut), 1..next), (ms(cut)..u64::MAX, next..steps.len() as u64 + 1)];
        for (period_ms, snapshots) in sides {
            match timeline.cover(period_ms).await {
                Ok(cover) => assert_eq!(cover, Cover { snapshots, doubtful: None }, "{steps:?}"),
                Err(why) => {
                    assert!(why.to_string().contains(&format!(": {} if", next - 1)), "{why}");
                    refused.push(cut);
                }
            }
        }
    }
    refused.dedup();
    refused
}

const PLAIN: [(u64, u64); 8] = [(1, 1); 8];

/// Version 1 clocks that are behind for a while leave the very same headers.
#[tokio::test]
async fn periods_join_on_both_sides_of_a_stall_and_of_a_lost_link_to_the_ledger() {
    // The rounds that wait have the time of the stall's start, and the height of its end.
    let stall = [(0, 9), (0, 0), (0, 0), (10, 1)];
    let steps = [&PLAIN[..], &stall, &[(1, 1)], &stall, &PLAIN].concat();
    assert_eq!(refused_hours(&steps).await, Vec::from_iter((9..=17).chain(20..=28)));
    // The members go on sealing the last height that they saw.
    let steps = [&PLAIN[..], &[(3, 0), (3, 0), (3, 0), (1, 10)], &PLAIN].concat();
    assert_eq!(refused_hours(&steps).await, Vec::from_iter(9..=17));
}

#[tokio::test]
async fn no_period_ends_among_clocks_that_were_put_right_in_an_idle_time() {
    let steps = [&PLAIN[..], &[(10, 1), (1, 1), (1, 10)], &PLAIN].concat();
    assert_eq!(refused_hours(&steps).await, Vec::from_iter(10..=19));
}

#[tokio::test]
async fn periods_join_across_idle_times_in_which_the_pace_varies() {
    let steps = [&PLAIN[..], &[(200, 200), (200, 210), (0, 0), (200, 190)], &PLAIN].concat();
    assert_eq!(refused_hours(&steps).await, [0; 0]);
}

#[tokio::test]
async fn periods_join_or_are_refused_across_any_two_faults_that_leave_the_clocks_right() {
    let faults: [&[(u64, u64)]; 9] = [
        &[(10, 1)],
        &[(40, 1)],
        &[(0, 9), (0, 0), (10, 1)],
        &[(0, 9), (3, 0), (3, 0), (4, 1)],
        &[(30, 39), (20, 11)],
        &[(3, 0), (3, 0), (3, 0), (1, 10)],
        &[(10, 1), (1, 10)],
        &[(200, 200)],
        &[(200, 210)],
    ];
    let (mut refused, mut hours) = (0, 0);
    for (first, second) in faults.iter().flat_map(|first| faults.map(|second| (first, second))) {
        for (between, after) in [(1, 0), (3, 1), (2, 8), (8, 70)] {
            let plain = |count| vec![(1, 1); count];
            let steps = [&plain(4), *first, &plain(between), second, &plain(after)].concat();
            refused += refused_hours(&steps).await.len();
            hours += steps.iter().map(|(time, _)| time).sum::<u64>();
        }
    }
    // Pinned, because refusing every period would be safe too.
    assert_eq!((refused, hours), (11_476, 47_781));
}

#[tokio::test]
async fn periods_of_a_quiet_head_join_or_are_refused_if_only_one_stretch_has_no_pause() {
    let (slowed, pause, idle, burst) = ((12, 6), (14, 1), (60, 60), (0, 0));
    let mut refused = Vec::new();
    for paused in [&[slowed][..], &[slowed; 2], &[slowed, (30, 5)], &[(12, 3), burst, (12, 8)]] {
        let steps = [&[burst], paused, &[pause, burst, idle, burst]].concat();
        refused.push(refused_hours(&steps).await.len());
    }
    // These are the hours up to the end of the last pause.
    assert_eq!(refused, [26, 38, 56, 38]);
}

/// The clocks are ahead at the end, or behind from the first snapshot to the last.
#[tokio::test]
async fn no_period_ends_among_clocks_that_were_put_right_since_the_last_snapshot() {
    for (wrong, error, hour, choice) in [
        (10..13, 6, 13, "9 if the clocks were right, or 12 by"),
        (1..13, -3, 5, "7 if the clocks were right, or 4 by"),
    ] {
        let stamps = stamps(12, wrong, error, 1);
        let stamp = async |number: u64| Ok(stamps[number as usize]);
        let mut timeline = Timeline::new(1..13, ms(20), stamp).await.unwrap();
        timeline.present = Some(Stamp::present(ms(20), 20 * BLOCKS_PER_HOUR));
        let why = timeline.cover(0..ms(hour)).await.unwrap_err().to_string();
        assert!(why.contains(choice), "{why}");
    }
}

#[tokio::test]
async fn a_first_stamp_that_is_a_day_behind_is_doubted() {
    for first_right in [2, 10] {
        let mut stamps = stamps(20, 1..first_right, -24, 1);
        assert_none_misleads(&stamps, "before the upgrade").await;
        stamps[12..].iter_mut().for_each(|stamp| stamp.is_ledgers = true);
        assert_none_misleads(&stamps, "after it").await;
        let snapshots = first_right..15;
        assert_eq!(cover(&stamps, snapshots.clone()).await, Cover { snapshots, doubtful: None });
    }
}

/// A snapshot a second for a year, on a ledger that is 2% slower than it says.
#[tokio::test]
async fn a_slow_ledger_neither_casts_doubt_nor_hides_an_hour() {
    const COUNT: u64 = 31_536_000;
    for error_ms in [0, HOUR_MS] {
        let stamp = async |number: u64| {
            let time_ms = ms(0) + number * 1_000 - if number < COUNT / 3 { error_ms } else { 0 };
            Ok(Stamp { is_ledgers: number == COUNT, ..at(time_ms, number * 10 / 204) })
        };
        let mut timeline = Timeline::new(1..COUNT + 1, ms(START), stamp).await.unwrap();
        timeline.block_ms = Some(20_000);
        assert_eq!(timeline.cover(ms(24)..ms(48)).await.is_ok(), error_ms == 0);
    }
}

#[tokio::test]
async fn version_1_clocks_that_stay_wrong_are_doubted() {
    for (wrong, error) in [(4..16, -2), (4..16, 2), (6..14, -3), (6..14, 3)] {
        let stamps = stamps(20, wrong, error, 99);
        assert_none_misleads(&stamps, &format!("off by {error}")).await;
        assert_eq!(cover(&stamps, 19..20).await, Cover { snapshots: 19..20, doubtful: None });
    }
}

#[tokio::test]
async fn a_time_that_fell_widens_a_period_and_does_not_refuse_it() {
    let stamps = stamps(20, 8..9, -YEAR, 1);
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
            let doubtful = match try_cover(&stamps, hours.clone()).await {
                Err(_) if hours.start < first_sure => None,
                cover => cover.unwrap().doubtful,
            };
            assert!(doubtful.is_none_or(|it| *it.end() < first_sure));
        }
    }
}
