//! The rule in front of a model of a head, with clients that follow its advice.

use std::collections::{BTreeMap, VecDeque};
use std::iter::repeat_n;

use headwater_mutants::with_mutant;

use super::*;

const STEP: Duration = Duration::from_millis(10);
const STEPS: usize = 3000;
const TRANSFER_BYTES: usize = 380;
const BUSY: Answer = Answer::Refused(Refusal::Busy);

#[derive(Debug, Default)]
struct Outcome {
    refusals: usize,
    last_refusal: usize,
    /// In the last third of the run, as is the next. Waits are in steps.
    saved: usize,
    longest_wait: usize,
    most_open: usize,
    /// What the head could have saved besides, while clients were waiting to come back.
    lost: usize,
}

/// In each step, clients offer `offered` new transfers, and the head saves up to `capacity` of those
/// that have waited for `delay` steps.
fn run(
    offered: impl Fn(usize) -> usize,
    capacity: impl Fn(usize) -> usize,
    delay: impl Fn(usize) -> usize,
) -> Outcome {
    run_beside(offered, capacity, delay, |_| 0, STEPS)
}

/// With what the head saves in `other_lanes`.
fn run_beside(
    offered: impl Fn(usize) -> usize,
    capacity: impl Fn(usize) -> usize,
    delay: impl Fn(usize) -> usize,
    other_lanes: impl Fn(usize) -> usize,
    steps: usize,
) -> Outcome {
    let start = Instant::now();
    let admission = Admission::new(Tuning::default(), start);
    let (mut queue, mut returning) = (VecDeque::new(), BTreeMap::new());
    let (mut outcome, mut head) = (Outcome::default(), Saved::default());
    for step in 0..steps {
        let now = start + STEP * step as u32;
        let count = offered(step) + returning.remove(&step).unwrap_or(0);
        let seats = admission.admit(repeat_n(TRANSFER_BYTES, count), false, head, now);
        let refused = count - seats.count();
        if let Some(wait) = admission.advise(repeat_n(BUSY, refused), now) {
            *returning.entry(step + wait.div_duration_f64(STEP) as usize).or_default() += refused;
            (outcome.refusals, outcome.last_refusal) = (outcome.refusals + refused, step);
        }
        // The first are bad, and so are answered at once.
        queue.extend((step > 0).then_some((step, seats)));
        outcome.most_open = outcome.most_open.max(queue.iter().map(|it| it.1.count()).sum());
        let mut left = capacity(step);
        head.snapshot += u64::from(left + other_lanes(step) > 0);
        while let Some((since, seats)) = queue.front_mut()
            && left > 0
            && *since + delay(step) <= step
        {
            let saved = left.min(seats.count());
            seats.free(saved);
            left -= saved;
            if step >= steps * 2 / 3 && saved > 0 {
                outcome.saved += saved;
                outcome.longest_wait = outcome.longest_wait.max(step - *since);
            }
            queue.pop_front_if(|it| it.1.count() == 0);
        }
        head.transfers += capacity(step) - left + other_lanes(step);
        outcome.lost += if returning.is_empty() { 0 } else { left };
    }
    outcome
}

#[test]
fn nine_tenths_of_the_capacity_is_never_refused_through_slow_spells() {
    let capacity = |step| if step % 1500 < 250 { 350 } else { 500 };
    assert_eq!(run(|_| 450, capacity, |_| 10).refusals, 0);
}

#[test]
fn the_backlog_of_a_pause_is_not_refused_however_slowly_it_drains() {
    for (offered, pause) in [(20, 200), (90, 200), (99, 500), (90, 60)] {
        let capacity = |step| if (500..500 + pause).contains(&step) { 0 } else { 100 };
        assert_eq!(run(|_| offered, capacity, |_| 2).refusals, 0, "{offered}, {pause}");
    }
}

#[test]
fn a_long_wait_with_a_steady_queue_is_not_refused() {
    assert_eq!(run(|_| 100, |_| 1000, |step| if step < 500 { 2 } else { 150 }).refusals, 0);
}

#[test]
fn an_overload_is_cut_to_the_capacity_with_a_short_wait_and_bounded_memory() {
    for (capacity, times) in [(100, 2), (100, 5), (1500, 2), (1500, 5)] {
        let outcome = run(|_| capacity * times, |_| capacity, |_| 20);
        assert_eq!(outcome.saved, capacity * STEPS / 3, "{outcome:?}");
        assert!(outcome.longest_wait <= 43, "{outcome:?}");
        let all_but_one = outcome.most_open - 1;
        assert!(Tuning::default().has_room(all_but_one, all_but_one * TRANSFER_BYTES));
    }
}

#[test]
fn refusals_end_with_the_overload() {
    let outcome = run(|step| if step < 500 { 200 } else { 40 }, |_| 100, |_| 2);
    assert!(outcome.refusals > 0 && outcome.last_refusal < 1300, "{outcome:?}");
    assert_eq!(outcome.longest_wait, 2);
}

#[test]
fn a_head_that_can_do_less_for_good_gets_a_shorter_queue() {
    let longest_wait =
        || run(|_| 600, |step| if step < 800 { 300 } else { 90 }, |_| 5).longest_wait;
    assert!(longest_wait() <= 55, "{}", longest_wait());
    assert!(with_mutant("take-a-queue-for-distance", longest_wait) > Some(100));
}

#[test]
fn so_does_a_lane_whose_share_others_have_taken() {
    let longest_wait = |from| {
        let share = |step| if step < from { 300 } else { 90 };
        run_beside(|_| 600, share, |_| 5, |step| 300 - share(step), STEPS).longest_wait
    };
    assert!(longest_wait(1900) <= 140, "its limit is never lifted");
    assert!(longest_wait(800) <= 55, "{}", longest_wait(800));
    assert!(with_mutant("keep-the-best-rate", || longest_wait(800)) > Some(100));
}

#[test]
fn a_wait_that_grows_in_an_overload_costs_little_more_than_two_such_waits() {
    for delay in [60, 80, 100, 200] {
        let lost = run(|_| 600, |_| 300, |step| if step < 800 { 2 } else { delay }).lost;
        assert!(lost / 300 < 160 + 2 * delay, "{delay}: {}", lost / 300);
    }
}

#[test]
fn the_queue_is_short_again_once_that_wait_is() {
    let delay = |step| if (800..1500).contains(&step) { 100 } else { 2 };
    let longest_wait = || run_beside(|_| 600, |_| 300, delay, |_| 0, 3 * STEPS).longest_wait;
    assert!(longest_wait() <= 43, "{}", longest_wait());
    assert!(with_mutant("keep-a-longer-queue", longest_wait) > Some(100));
}

#[test]
fn a_dip_leaves_the_queue_as_it_is() {
    let outcome = run(|_| 600, |step| if step % 800 < 250 { 150 } else { 300 }, |_| 5);
    assert!(outcome.longest_wait <= 95, "{outcome:?}");
}

#[test]
fn no_distance_keeps_a_lane_under_the_capacity() {
    for delay in (10..=150).step_by(5) {
        // As a new token's credit grows.
        let outcome = run(|step| 600.min(20 + step * 3), |_| 300, |_| delay);
        assert_eq!(outcome.saved, 300 * STEPS / 3, "{delay}: {outcome:?}");
        assert!(outcome.longest_wait <= delay + 45, "{delay}: {outcome:?}");
    }
}

#[test]
fn a_load_that_rises_fast_between_distant_sites_is_no_overload() {
    let refusals = || run(|step| 400.min(10 << (step / 50).min(6)), |_| 1000, |_| 55).refusals;
    assert_eq!(refusals(), 0);
    assert!(with_mutant("take-a-rising-rate-for-an-overload", refusals) > Some(0));
}

#[test]
fn a_quick_answer_does_not_pass_for_the_heads_shortest_wait() {
    let longest_wait = || run(|step| 600.min(20 + step * 3), |_| 300, |_| 42).longest_wait;
    assert!(longest_wait() > 70, "the queue leaves room for the rate to rise");
    assert!(with_mutant("go-by-one-quick-answer", longest_wait) < Some(50));
}

#[test]
fn a_delay_that_begins_in_the_overload_does_not_keep_the_rate_down() {
    for delay in [60, 100, 200] {
        let saved = || run(|_| 600, |_| 300, |step| (step / 4).clamp(100, 100 + delay) - 98).saved;
        assert!(saved() >= 300 * STEPS / 3 * 9 / 10, "{delay}: {}", saved());
        assert!(with_mutant("keep-any-limit", saved) < Some(300 * STEPS / 3 / 2));
    }
}

#[test]
fn refusals_end_with_an_overload_in_which_the_heads_own_wait_grew() {
    let outcome = run(|step| if step < 500 { 200 } else { 50 }, |_| 100, |step| step.min(800) / 4);
    assert!(outcome.refusals > 0 && outcome.last_refusal < 500, "{outcome:?}");
}

#[test]
fn advice_grows_with_the_refused_and_is_only_for_those_that_waiting_helps() {
    let now = Instant::now();
    let admission = Admission::new(Tuning::default(), now);
    let forged = Answer::Refused(Refusal::Invalid(headwater_format::Invalid::BadWitness));
    assert_eq!(admission.advise([Answer::Pending, forged].into_iter(), now), None);
    let waits = [1, 500, 500].map(|count| admission.advise(repeat_n(BUSY, count), now).unwrap());
    assert!(waits[0] < waits[1] && waits[1] < waits[2]);
    assert_eq!(admission.advise(repeat_n(BUSY, 1 << 20), now), Some(LONGEST_ADVICE));
}

#[test]
fn a_full_member_turns_a_frame_away_unread_unless_it_stands_still() {
    let (now, head) = (Instant::now(), Saved::default());
    let admission = Admission::new(Tuning { max_open_transfers: 2, ..Tuning::default() }, now);
    let _first = admission.admit([0].into_iter(), false, head, now);
    assert!(!admission.turns_away(100, head, now));
    let _second = admission.admit([0].into_iter(), false, head, now);
    assert!(admission.turns_away(1, head, now));
    assert!(!admission.turns_away(1, head, now + 2 * STALL));
}
