//! The rule in front of a model of a head, with clients that follow its advice.

use std::collections::{BTreeMap, VecDeque};
use std::iter::repeat_n;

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
}

/// In each step, clients offer `offered` new transfers, and the head saves up to `capacity` of those
/// that have waited for `delay` steps.
fn run(
    offered: impl Fn(usize) -> usize,
    capacity: impl Fn(usize) -> usize,
    delay: impl Fn(usize) -> usize,
) -> Outcome {
    let start = Instant::now();
    let admission = Admission::new(Tuning::default(), start);
    let (mut queue, mut returning) = (VecDeque::new(), BTreeMap::new());
    let (mut outcome, mut snapshot) = (Outcome::default(), 0);
    for step in 0..STEPS {
        let now = start + STEP * step as u32;
        let count = offered(step) + returning.remove(&step).unwrap_or(0);
        let seats = admission.admit(repeat_n(TRANSFER_BYTES, count), false, snapshot, now);
        let refused = count - seats.count();
        if let Some(wait) = admission.advise(repeat_n(BUSY, refused), now) {
            *returning.entry(step + wait.div_duration_f64(STEP) as usize).or_default() += refused;
            (outcome.refusals, outcome.last_refusal) = (outcome.refusals + refused, step);
        }
        queue.push_back((step, seats));
        outcome.most_open = outcome.most_open.max(queue.iter().map(|it| it.1.count()).sum());
        let mut left = capacity(step);
        snapshot += u64::from(left > 0);
        while let Some((since, seats)) = queue.front_mut()
            && left > 0
            && *since + delay(step) <= step
        {
            let saved = left.min(seats.count());
            seats.free(saved);
            left -= saved;
            if step >= STEPS * 2 / 3 && saved > 0 {
                outcome.saved += saved;
                outcome.longest_wait = outcome.longest_wait.max(step - *since);
            }
            queue.pop_front_if(|it| it.1.count() == 0);
        }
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
fn a_short_queue_is_given_up_if_it_is_what_limits_the_rate() {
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
