//! One connection's bookkeeping: what is due, what is unanswered, and when to send it again.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use foldhash::HashMap;
use headwater_format::{Answer, Invalid, Refusal, Rejection};
use headwater_http::retry::doubling;
use rayon::prelude::*;

use super::agenda::Agenda;
use super::board::Board;
use crate::history::{Heard, NEVER, Verdict};
use crate::plan::Kind;

const LONGEST_RETRY: Duration = Duration::from_secs(5);
/// A duplicate of a transfer that is still held is put off by this much.
const DUPLICATE_DELAY_US: u64 = 500_000;
/// A group's node gives up on a `pending` transfer after this long with no leader.
const LEADERLESS_US: u64 = 30_000_000;
const MAX_BATCH: usize = 512;

pub struct SendQueue {
    board: Arc<Board>,
    pub line: usize,
    pub member: u8,
    first_retry_us: u64,
    /// The most transfers that may be out without an answer.
    window: usize,
    /// Steps not yet due, with their times, in order.
    schedule: VecDeque<(u64, u32)>,
    duplicates: Agenda,
    /// Steps that are due, and wait for an input.
    held: usize,
    open: HashMap<u32, Open>,
    queue: VecDeque<u32>,
    /// May name steps whose time has since changed.
    resends: Agenda,
    is_winding_up: bool,
    pub heard: Vec<Heard>,
}

struct Open {
    stage: Stage,
    retry_us: u64,
    resend_us: u64,
    /// The member has said `pending`, and so owes an outcome. Turning a later copy away is none.
    is_owed: bool,
    /// The copies on this connection that have yet to end, and since when one of them is `pending`.
    copies: u32,
    pending_us: Option<u64>,
}

#[derive(PartialEq)]
enum Stage {
    Queued,
    Sent,
    Pending,
    Refused,
}

impl SendQueue {
    /// One for each line to a member that `is_served`, with the `wanted` steps of that line.
    pub fn for_lines(
        board: &Arc<Board>,
        is_served: impl Fn(usize) -> bool,
        wanted: fn(Kind) -> bool,
        first_retry_us: u64,
        window: usize,
    ) -> Vec<Self> {
        let plan = &board.signed.plan;
        let schedule = |&member: &u8| is_served(member.into()).then(Vec::new);
        let mut schedules: Vec<_> = plan.lines.iter().map(schedule).collect();
        for (index, step) in (0..).zip(&plan.steps).filter(|(_, step)| wanted(step.kind)) {
            if let Some(schedule) = &mut schedules[usize::from(step.line)] {
                schedule.push((step.due_us, index));
            }
        }
        let send_queue = |(line, steps): (usize, Option<Vec<(u64, u32)>>)| {
            let mut steps = steps?;
            steps.sort();
            Some(Self {
                board: Arc::clone(board),
                line,
                member: plan.lines[line],
                first_retry_us,
                window,
                schedule: steps.into(),
                duplicates: Agenda::default(),
                held: 0,
                open: HashMap::default(),
                queue: VecDeque::new(),
                resends: Agenda::default(),
                is_winding_up: false,
                heard: Vec::new(),
            })
        };
        schedules.into_par_iter().enumerate().filter_map(send_queue).collect()
    }

    pub fn schedule_duplicates(&mut self) {
        let all = self.board.signed.plan.duplicates.iter();
        let own = all.filter(|copy| usize::from(copy.line) == self.line);
        own.for_each(|copy| _ = self.duplicates.push(copy.due_us, copy.step));
    }

    /// From now on, waits only for what a member may have taken, so that an overloaded head can
    /// finish what it owes.
    pub fn wind_up(&mut self) {
        if !std::mem::replace(&mut self.is_winding_up, true) {
            self.open.retain(|_, open| open.stage != Stage::Refused || open.is_owed);
            self.duplicates = Agenda::default();
            self.held = 0;
        }
    }

    /// Queues all that is due, and returns when something next will be.
    pub fn advance(&mut self, now_us: u64, released: Vec<u32>) -> u64 {
        if !self.is_winding_up {
            self.held -= released.len();
            released.into_iter().for_each(|step| self.begin(step, now_us));
        }
        while let Some((_, step)) = self.schedule.pop_front_if(|next| next.0 <= now_us) {
            self.begin(step, now_us);
        }
        while let Some(step) = self.duplicates.pop_by(now_us) {
            if self.board.is_free_to_copy(step as usize) {
                self.enqueue(step);
            } else {
                self.duplicates.push(now_us + DUPLICATE_DELAY_US, step);
            }
        }
        while let Some((at_us, step)) = self.resends.first() {
            match self.open.get_mut(&step).filter(|open| open.resend_us == at_us) {
                Some(_) if at_us > now_us => break,
                Some(open) if self.is_winding_up && open.stage == Stage::Sent => {}
                Some(open) => {
                    let last = Duration::from_micros(open.retry_us);
                    let next = doubling(last, LONGEST_RETRY.max(last)).nth(1).unwrap_or(last);
                    open.retry_us = next.as_micros() as u64;
                    self.resend(step);
                }
                None => {}
            }
            self.resends.pop_by(at_us);
        }
        let agendas = [&self.duplicates, &self.resends].into_iter().filter_map(Agenda::first);
        let next_due_us = self.schedule.front().map(|next| next.0);
        // What is queued now gets its resend time only once it is sent.
        let recheck_us = self.has_queued().then_some(now_us + self.first_retry_us);
        agendas.map(|next| next.0).chain(next_due_us).chain(recheck_us).min().unwrap_or(NEVER)
    }

    fn begin(&mut self, mut step: u32, now_us: u64) {
        let board = &self.board;
        if board.signed.plan.steps[step as usize].kind == Kind::Chained {
            // Its parent takes it along, if that is held or has just done so.
            if !board.is_sent(step as usize - 1) || board.is_sent(step as usize) {
                return;
            }
        } else if board.hold(step as usize) {
            self.held += 1;
            return;
        }
        loop {
            self.board.mark_sent(step as usize, now_us);
            self.enqueue(step);
            step += 1;
            let next = self.board.signed.plan.steps.get(step as usize);
            if !next.is_some_and(|next| next.kind == Kind::Chained && next.due_us <= now_us) {
                return;
            }
        }
    }

    /// Its refused chain follows it. A child that waited by itself could always come just too early.
    fn resend(&mut self, step: u32) {
        let follows = |next: &u32| {
            self.open.get(next).is_some_and(|open| open.stage == Stage::Refused)
                && self.board.signed.plan.steps[*next as usize].kind == Kind::Chained
        };
        let last = (step + 1..).take_while(follows).last().unwrap_or(step);
        (step..=last).for_each(|step| self.enqueue(step));
    }

    fn open_step(&mut self, step: u32) -> &mut Open {
        let retry_us = self.first_retry_us;
        let fresh = Open {
            stage: Stage::Sent,
            retry_us,
            resend_us: NEVER,
            is_owed: false,
            copies: 0,
            pending_us: None,
        };
        self.open.entry(step).or_insert(fresh)
    }

    fn enqueue(&mut self, step: u32) {
        let open = self.open_step(step);
        if open.stage != Stage::Queued {
            (open.stage, open.resend_us) = (Stage::Queued, NEVER);
            self.queue.push_back(step);
        }
    }

    /// The steps to write next, in order.
    pub fn take_batch(&mut self, now_us: u64) -> Vec<u32> {
        let out = self.open.len().saturating_sub(self.queue.len());
        let room = self.window.saturating_sub(out).min(MAX_BATCH);
        let mut batch = Vec::new();
        while batch.len() < room
            && let Some(step) = self.queue.pop_front()
        {
            if let Some(open) = self.open.get_mut(&step).filter(|open| open.stage == Stage::Queued)
            {
                (open.stage, open.resend_us) =
                    (Stage::Sent, self.resends.push(now_us + open.retry_us, step));
                open.copies += 1;
                batch.push(step);
            }
        }
        batch
    }

    /// No answer will come for what went out on an earlier connection.
    pub fn reconnected(&mut self) {
        self.open.values_mut().for_each(|open| (open.copies, open.pending_us) = (0, None));
        let lost = self.open.iter().filter(|(_, open)| open.stage != Stage::Refused);
        let lost: Vec<u32> = lost.map(|(&step, _)| step).collect();
        lost.into_iter().for_each(|step| self.enqueue(step));
        self.queue.make_contiguous().sort_unstable();
    }

    /// Returns whether a resend was set for a new time.
    pub fn take_answers(
        &mut self,
        answers: Vec<(u64, Answer)>,
        advice_us: impl Fn() -> Option<u64>,
        now_us: u64,
    ) -> bool {
        let (mut newest, mut will_resend) = (0, false);
        for (tag, answer) in answers {
            let Some(planned) = self.board.signed.plan.steps.get(tag as usize) else { continue };
            let (step, member) = (tag as u32, self.member);
            let verdict = self.settle(step, planned.kind, answer, &advice_us, now_us);
            will_resend |= matches!(verdict, Verdict::Refused { .. } | Verdict::Unknown);
            if let Verdict::Saved { snapshot } = verdict {
                newest = newest.max(snapshot);
                if self.board.mark_saved(tag as usize, now_us, snapshot, member) {
                    continue;
                }
            }
            self.heard.push(Heard { at_us: now_us, step, member, verdict });
        }
        self.board.told.fetch_max(newest, Relaxed);
        will_resend
    }

    fn settle(
        &mut self,
        step: u32,
        kind: Kind,
        answer: Answer,
        advice_us: impl Fn() -> Option<u64>,
        now_us: u64,
    ) -> Verdict {
        let is_judged = matches!(answer, Answer::Refused(Refusal::Invalid(_)));
        let is_open_end = matches!(answer, Answer::Refused(_) | Answer::Unknown) && !is_judged;
        if let Some(open) = self.open.get_mut(&step).filter(|_| answer != Answer::Pending) {
            open.copies = open.copies.saturating_sub(1);
            let may_give_up = |since_us| since_us + LEADERLESS_US <= now_us && open.copies == 0;
            if is_open_end && open.pending_us.is_some_and(|it| !may_give_up(it)) {
                // Sending it again would hide a member that drops what it has called `pending`.
                if open.copies == 0 {
                    self.open.remove(&step);
                }
                return Verdict::Unknown;
            }
            open.pending_us = None;
        }
        let is_owed = |open: &Open| open.is_owed && !is_judged;
        let is_last_try = self.is_winding_up
            && kind != Kind::Farewell
            && !self.open.get(&step).is_some_and(is_owed);
        let verdict = match answer {
            Answer::Saved { snapshot } => Verdict::Saved { snapshot },
            Answer::Rejected(Rejection::Malformed(_) | Rejection::Unbalanced) => Verdict::Faulty,
            Answer::Rejected(Rejection::Spent { .. }) => Verdict::Spent,
            Answer::Rejected(Rejection::Expired | Rejection::Settled) => Verdict::TooLate,
            Answer::Rejected(Rejection::PayeeLeft) => Verdict::PayeeLeft,
            Answer::Rejected(Rejection::OwnerLeft) => Verdict::OwnerLeft,
            Answer::Rejected(Rejection::InputNeverMade) => Verdict::InputNeverMade,
            Answer::Refused(Refusal::Invalid(_)) if kind.is_bad() => {
                Verdict::Refused { resend_us: now_us }
            }
            Answer::Refused(_) if is_last_try => Verdict::Refused { resend_us: now_us },
            Answer::Unknown | Answer::Forgotten if is_last_try => Verdict::Unknown,
            Answer::Refused(_) => {
                return Verdict::Refused {
                    resend_us: self.refuse(step, answer, advice_us(), now_us),
                };
            }
            Answer::Unknown | Answer::Forgotten => {
                self.refuse(step, answer, None, now_us);
                return Verdict::Unknown;
            }
            Answer::Pending => {
                let open = self.open_step(step);
                (open.stage, open.resend_us, open.is_owed) = (Stage::Pending, NEVER, true);
                open.pending_us.get_or_insert(now_us);
                return Verdict::Pending;
            }
        };
        self.open.remove(&step);
        verdict
    }

    /// Returns when the step will be sent again.
    fn refuse(&mut self, step: u32, answer: Answer, advice_us: Option<u64>, now_us: u64) -> u64 {
        let is_busy = answer == Answer::Refused(Refusal::Busy);
        // Its parent was refused, and may be saved at any moment.
        let is_orphan = answer == Answer::for_invalid(Invalid::InputMissing)
            && self.board.signed.plan.steps[step as usize].kind == Kind::Chained;
        let waiting = self.open.get_mut(&step).filter(|open| open.stage != Stage::Queued);
        let Some(open) = waiting else { return now_us };
        if is_orphan {
            open.retry_us = self.first_retry_us;
        }
        // A head that is not saving cannot know for how long, so the wait grows as well.
        let backoff_us =
            if is_busy { 0 } else { open.retry_us.saturating_sub(self.first_retry_us) };
        let wait_us = advice_us.map_or(open.retry_us, |advice_us| advice_us.max(backoff_us));
        (open.stage, open.resend_us) = (Stage::Refused, self.resends.push(now_us + wait_us, step));
        open.resend_us
    }

    pub fn is_finished(&self) -> bool {
        let has_more_to_send = self.held > 0 || self.duplicates.first().is_some();
        self.schedule.is_empty() && self.open.is_empty() && !has_more_to_send
    }

    pub fn has_open(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn has_queued(&self) -> bool {
        !self.queue.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use headwater_format::SecretKey;

    use super::*;
    use crate::plan::Plan;
    use crate::run::senders::GRACE_US;
    use crate::signing::{KeyRing, Signed, Terms};
    use crate::workload::Workload;

    /// With one transfer, which has been sent.
    fn sent_once() -> (SendQueue, u32) {
        let workload = Workload::parse(include_str!("../../../../workloads/smoke.toml"), 0.01);
        let plan = Plan::new(&workload.unwrap(), 0).unwrap();
        let step = plan.steps_of(Kind::Payment).next().unwrap() as u32;
        let keys = KeyRing::new(&plan, &[(); 16].map(|()| SecretKey::generate()));
        let board = Arc::new(Board::new(Signed::new(plan, keys, Terms::default(), |_, _| true)));
        let mut queue = SendQueue::for_lines(&board, |_| true, |_| false, 1, usize::MAX).remove(0);
        queue.enqueue(step);
        assert_eq!(queue.take_batch(0), [step]);
        (queue, step)
    }

    fn tell(queue: &mut SendQueue, step: u32, answer: Answer) {
        queue.take_answers(vec![(step.into(), answer)], || None, 0);
    }

    fn asks_again(queue: &mut SendQueue, step: u32) -> bool {
        queue.advance(GRACE_US, Vec::new());
        queue.take_batch(GRACE_US) == [step]
    }

    #[test]
    fn a_resent_parent_takes_its_refused_child_along() {
        let (mut queue, _) = sent_once();
        let child = queue.board.signed.plan.steps_of(Kind::Chained).next().unwrap() as u32;
        for (step, advice_us) in [(child - 1, 1000), (child, GRACE_US)] {
            queue.enqueue(step);
            queue.take_batch(0);
            let refusal = vec![(step.into(), Answer::Refused(Refusal::Busy))];
            queue.take_answers(refusal, || Some(advice_us), 0);
        }
        queue.advance(GRACE_US / 2, Vec::new());
        assert!(queue.take_batch(0).windows(2).any(|pair| pair == [child - 1, child]));
    }

    #[test]
    fn a_child_that_came_before_its_parent_does_not_back_off_for_its_earlier_refusals() {
        let (mut queue, _) = sent_once();
        let child = queue.board.signed.plan.steps_of(Kind::Chained).next().unwrap() as u32;
        queue.enqueue(child);
        queue.take_batch(0);
        queue.open_step(child).retry_us = GRACE_US;
        tell(&mut queue, child, Answer::for_invalid(Invalid::InputMissing));
        assert!(queue.open[&child].resend_us < GRACE_US / 2);
    }

    const OPEN_ENDS: [Answer; 2] = [Answer::Unknown, Answer::Refused(Refusal::Busy)];

    #[test]
    fn in_the_wind_up_it_goes_on_asking_only_for_what_was_pending_on_a_lost_connection() {
        for (answer, was_pending) in OPEN_ENDS.into_iter().flat_map(|it| [(it, true), (it, false)])
        {
            let (mut queue, step) = sent_once();
            if was_pending {
                tell(&mut queue, step, Answer::Pending);
            }
            queue.reconnected();
            assert_eq!(queue.take_batch(0), [step]);
            queue.wind_up();
            tell(&mut queue, step, answer);
            assert_eq!(asks_again(&mut queue, step), was_pending);
        }
    }

    #[test]
    fn it_waits_for_a_pending_copy_and_does_not_cover_for_a_member_that_drops_that() {
        for answer in OPEN_ENDS {
            let (mut queue, step) = sent_once();
            assert!(asks_again(&mut queue, step));
            tell(&mut queue, step, Answer::Pending);
            for is_open in [true, false] {
                tell(&mut queue, step, answer);
                assert!(!asks_again(&mut queue, step) && queue.has_open() == is_open);
                assert!(matches!(queue.heard.last().unwrap().verdict, Verdict::Unknown));
            }
        }
    }
}
