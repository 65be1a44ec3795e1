//! This node's clients' transfers and requests, until they are answered. They go to whichever node
//! leads, and again to the next if that one does not answer. No transfer, read or close waits in
//! silence past its deadline. That moves, up to a limit, while a leader works through a backlog.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use backon::{BackoffBuilder, ExponentialBackoff, ExponentialBuilder};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use headwater_format::{Answer, Flaw, Refusal, Transfer};
use headwater_head::{
    Effect, Failure, LinkId, Order, ReadValue, Reply, Request, Sender, Ticket, Tuning,
};
use headwater_mutants::mutant;

use crate::deadlines::Deadlines;
use crate::dispatch::Dispatch;
use crate::gate::rests_on_state;
use crate::interface::Body;
use crate::orders::Waiting;
use crate::recalls::Recalls;
use crate::timing::{LAST_TRY_US, LONGEST_ALONE_US, WORKING_US};

const MAX_OPEN_BYTES: usize = 64 << 20;
/// With no more calls open than this, their second copies would overload nobody.
const FEW_CALLS: usize = 100;
const RETRY_GAPS: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_millis(20))
    .with_max_delay(Duration::from_secs(2))
    .without_max_times();

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Route {
    /// To this node's member, which leads.
    Here {
        term: u64,
    },
    Mate {
        link: LinkId,
        term: u64,
    },
    /// To this node's member, which can only answer from history, and close.
    Alone,
}

/// A run of calls, in the order in which they came.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Calling {
    Submit { transfers: Vec<(Ticket, Bytes)>, sender: Sender },
    Request(Ticket, Request),
    Order(Ticket, Order),
}

enum Open {
    Transfer { bytes: Bytes, sender: Sender, sends: u32, is_pending: bool },
    Request(Request),
    Order(Box<Waiting>),
}

pub(crate) struct Calls {
    tuning: Tuning,
    route: Option<Route>,
    leaderless_since_us: Option<u64>,
    /// When this route last brought an answer that `shows_work`, with a backlog here.
    answered_us: Option<u64>,
    /// The last call from before this route. Those have spent some of their time waiting for it.
    last_inherited: Option<Ticket>,
    open: BTreeMap<Ticket, Open>,
    open_bytes: usize,
    unsent: Vec<Ticket>,
    /// The closes that this node's own member has been given besides, whatever the route.
    overdue_closes: BTreeSet<Ticket>,
    /// Refused, though an earlier leader may have put them in a round.
    retries: Vec<Ticket>,
    retry_at_us: u64,
    retry_gaps: ExponentialBackoff,
    /// Barriers that have passed: each with its snapshot, and when to give up on it.
    barriers: Vec<(Ticket, u64, u64)>,
    saved: u64,
    transfer_deadlines: Deadlines,
    close_deadlines: Deadlines,
    /// When a read goes to this node's own member, and when it fails.
    read_deadlines: [Deadlines; 2],
    /// No leader will ever tell this node how a transfer ended.
    is_hopeless: bool,
    /// No mate that has started has spoken lately.
    pub is_out_of_touch: bool,
    pub recalls: Recalls,
}

impl Calls {
    pub fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            route: None,
            leaderless_since_us: None,
            answered_us: None,
            last_inherited: None,
            open: BTreeMap::new(),
            open_bytes: 0,
            unsent: Vec::new(),
            overdue_closes: BTreeSet::new(),
            retries: Vec::new(),
            retry_at_us: 0,
            retry_gaps: RETRY_GAPS.build(),
            barriers: Vec::new(),
            saved: 0,
            transfer_deadlines: Deadlines::default(),
            close_deadlines: Deadlines::default(),
            read_deadlines: Default::default(),
            is_hopeless: false,
            is_out_of_touch: false,
            recalls: Recalls::default(),
        }
    }

    pub fn open_transfers(&self) -> usize {
        self.open.values().filter(|open| matches!(open, Open::Transfer { .. })).count()
    }

    pub fn has_transfers(&self) -> bool {
        self.open.values().any(|open| matches!(open, Open::Transfer { .. }))
    }

    pub fn submit(&mut self, transfers: Vec<(Ticket, Bytes)>, sender: Sender, out: &mut Dispatch) {
        let mut refused = Vec::new();
        // As at the member, one client's flood leaves room for the others.
        let headroom = if sender.is_within_share { 2 } else { 1 };
        for (ticket, bytes) in transfers {
            if self.open.len() / headroom >= self.tuning.max_open_transfers
                || self.open_bytes / headroom > MAX_OPEN_BYTES
            {
                let refusal = if self.route.is_some() { Refusal::Busy } else { Refusal::Stalled };
                refused.push((ticket, Answer::Refused(refusal)));
                continue;
            }
            self.open_bytes += bytes.len();
            self.open.insert(
                ticket,
                Open::Transfer { bytes, sender: sender.clone(), sends: 0, is_pending: false },
            );
            self.unsent.push(ticket);
            self.transfer_deadlines.add(ticket, self.deadline_us(out));
        }
        tell(refused, out);
    }

    pub fn order(&mut self, ticket: Ticket, order: Order, out: &Dispatch) {
        if order.request.is_close() && !mutant("close-without-deadline") {
            self.close_deadlines.add(ticket, self.deadline_us(out));
        }
        self.open.insert(ticket, Open::Order(Box::new(Waiting::new(order))));
        self.unsent.push(ticket);
    }

    /// The leader on that route has told the time, so the order can go there.
    pub fn on_clock(&mut self, from: Route, ticket: Ticket, leaders_us: u64, out: &Dispatch) {
        if let Some(Open::Order(it)) = self.open.get_mut(&ticket)
            && self.route == Some(from)
            && it.on_clock(leaders_us, out.now_us())
        {
            self.unsent.push(ticket);
        }
    }

    pub fn on_abandoned(&mut self, ticket: Ticket, out: &mut Dispatch) {
        self.on_reply(ticket, Reply::Failed(Failure::InDoubt), out);
    }

    pub fn request(&mut self, ticket: Ticket, request: Request, out: &Dispatch) {
        if request.is_read() && !mutant("read-without-deadline") {
            let due_us = out.now_us().saturating_add(self.patience_us());
            self.read_deadlines[0].add(ticket, due_us);
            self.read_deadlines[1].add(ticket, due_us.saturating_add(LAST_TRY_US));
        }
        self.open.insert(ticket, Open::Request(request));
        self.unsent.push(ticket);
    }

    fn deadline_us(&self, out: &Dispatch) -> u64 {
        out.now_us().saturating_add(self.tuning.longest_silence_us())
    }

    /// An operator's close that no leader has committed in time.
    pub fn take_overdue_close(&mut self, out: &mut Dispatch) -> Option<Calling> {
        let is_open = |ticket| self.open.contains_key(&ticket).then_some(0);
        let ticket = self.close_deadlines.pop(is_open, out)?;
        self.overdue_closes.insert(ticket);
        let Open::Order(it) = &self.open[&ticket] else { return None };
        Some(Calling::Order(ticket, it.order().clone()))
    }

    /// A read that has found no leader in time. This node's own history may answer it.
    pub fn take_leaderless_read(&mut self, out: &mut Dispatch) -> Option<Calling> {
        let held_until_us = if self.route.is_none() { 0 } else { u64::MAX };
        let is_open = |ticket| self.open.contains_key(&ticket).then_some(held_until_us);
        let ticket = self.read_deadlines[0].pop(is_open, out)?;
        let Open::Request(request) = &self.open[&ticket] else { return None };
        Some(Calling::Request(ticket, request.clone()))
    }

    /// A read that must fail now. A leader that has had it from the start keeps the time itself.
    pub fn take_overdue_read(&mut self, out: &mut Dispatch) -> Option<Ticket> {
        let is_timed = |ticket| self.route.is_some() && Some(ticket) > self.last_inherited;
        let held_until_us = |ticket| {
            self.open.contains_key(&ticket).then(|| if is_timed(ticket) { u64::MAX } else { 0 })
        };
        self.read_deadlines[1].pop(held_until_us, out)
    }

    fn answer_overdue_transfers(&mut self, out: &mut Dispatch) {
        let is_silent = |open: &Open| matches!(open, Open::Transfer { is_pending: false, .. });
        // Under overload an `unknown` would only bring a second copy.
        let working_until_us = self.answered_us.map_or(0, |at_us| at_us + WORKING_US);
        let held_until_us = |ticket| match self.open.get(&ticket).filter(|it| is_silent(it))? {
            Open::Transfer { sends: 1, .. }
                if Some(ticket) > self.last_inherited && !mutant("give-up-on-a-working-leader") =>
            {
                Some(working_until_us)
            }
            _ => Some(0),
        };
        let overdue: Vec<_> =
            std::iter::from_fn(|| self.transfer_deadlines.pop(held_until_us, out)).collect();
        let mut answers = Vec::new();
        for ticket in overdue {
            let Some(Open::Transfer { bytes, sends, .. }) = self.open.remove(&ticket) else {
                continue;
            };
            self.open_bytes -= bytes.len();
            let is_unsent = sends == 0 || mutant("refuse-at-the-deadline");
            let answer =
                if is_unsent { Answer::Refused(Refusal::Stalled) } else { without_leader(&bytes) };
            answers.push((ticket, answer));
        }
        tell(answers, out);
    }

    /// Returns where calls go now, and those that have yet to go there.
    pub fn send(
        &mut self,
        leader: Option<Route>,
        out: &mut Dispatch,
    ) -> Option<(Route, Vec<Calling>)> {
        self.fail_overdue_barriers(out);
        let route = self.choose_route(leader, out);
        if std::mem::replace(&mut self.route, route) != route && !mutant("never-pass-on-again") {
            self.unsent = self.open.keys().copied().collect();
            for open in self.open.values_mut() {
                if let Open::Order(it) = open {
                    it.forget_clock();
                }
            }
            (self.retries, self.retry_gaps) = (Vec::new(), RETRY_GAPS.build());
            (self.answered_us, self.last_inherited) = (None, self.unsent.last().copied());
        }
        self.answer_overdue_transfers(out);
        if !self.retries.is_empty() && out.is_due(self.retry_at_us) {
            self.unsent.append(&mut self.retries);
            self.unsent.sort_unstable();
        }
        let (route, mut runs, soon_us) = (route?, Vec::new(), self.deadline_us(out));
        // A leader refuses a plain close for want of a mate, who may be back before the deadline.
        let awaits_mate = matches!(route, Route::Here { .. })
            && self.is_out_of_touch
            && !mutant("refuse-a-close-before-a-mate-is-back");
        for ticket in std::mem::take(&mut self.unsent) {
            match (self.open.get_mut(&ticket), runs.last_mut()) {
                (None, _) => {}
                (Some(Open::Order(it)), _)
                    if awaits_mate && it.order().request == Request::Close =>
                {
                    self.unsent.push(ticket)
                }
                (Some(Open::Request(it)), _) => runs.push(Calling::Request(ticket, it.clone())),
                (Some(Open::Order(it)), _) => {
                    let copy = match route {
                        Route::Alone => Some(it.order().clone()),
                        Route::Here { .. } => Some(it.send_here()),
                        Route::Mate { link, term } => {
                            it.send_to_mate(out.now_us(), soon_us).or_else(|| {
                                out.send(link, Body::AskClock { term, ticket });
                                None
                            })
                        }
                    };
                    runs.extend(copy.map(|order| Calling::Order(ticket, order)));
                }
                (Some(Open::Transfer { bytes, sender, sends, .. }), run) => {
                    *sends = sends.saturating_add(1);
                    match run {
                        Some(Calling::Submit { transfers, sender: same }) if same == sender => {
                            transfers.push((ticket, bytes.clone()))
                        }
                        _ => runs.push(Calling::Submit {
                            transfers: vec![(ticket, bytes.clone())],
                            sender: sender.clone(),
                        }),
                    }
                }
            }
        }
        Some((route, runs))
    }

    /// This node's member has dropped its calls, and the route may be the same as before.
    pub fn on_role_changed(&mut self) {
        (self.route, self.answered_us) = (None, None);
    }

    /// This node was deposed before its member got that request.
    pub fn on_undelivered(&mut self, ticket: Ticket) {
        if let Some(Open::Order(it)) = self.open.get_mut(&ticket) {
            it.sends = it.sends.saturating_sub(1);
        }
    }

    /// No leader will have anything more to tell this node.
    pub fn give_up(&mut self) {
        self.is_hopeless = true;
    }

    fn waits_in_vain(&self, out: &Dispatch) -> bool {
        let is_long_ago = |since_us| since_us + LONGEST_ALONE_US <= out.now_us();
        self.is_hopeless || self.leaderless_since_us.is_some_and(is_long_ago)
    }

    fn choose_route(&mut self, leader: Option<Route>, out: &mut Dispatch) -> Option<Route> {
        if leader.is_some() {
            self.leaderless_since_us = None;
            return leader;
        }
        let since_us = *self.leaderless_since_us.get_or_insert(out.now_us());
        out.is_due(since_us.saturating_add(self.patience_us())).then_some(Route::Alone)
    }

    fn patience_us(&self) -> u64 {
        self.tuning.read_timeout_us()
    }

    /// An earlier leader's refusal says nothing of the copy that a later one has been given.
    pub fn on_mates_answers(
        &mut self,
        from: Route,
        mut answers: Vec<(Ticket, Answer)>,
        out: &mut Dispatch,
    ) {
        if self.route != Some(from) && !mutant("heed-a-former-leaders-refusal") {
            answers.retain(|(_, answer)| !matches!(answer, Answer::Refused(_)));
        }
        self.on_answers(answers, out);
    }

    pub fn on_answers(&mut self, mut answers: Vec<(Ticket, Answer)>, out: &mut Dispatch) {
        let waits_in_vain = self.waits_in_vain(out);
        if self.open.len() > FEW_CALLS && answers.iter().any(|(_, answer)| shows_work(*answer)) {
            self.answered_us = Some(out.now_us());
        }
        answers.retain_mut(|(ticket, told)| {
            let (ticket, answer) = (*ticket, *told);
            let Some(Open::Transfer { bytes, sends, is_pending, .. }) = self.open.get_mut(&ticket)
            else {
                return false;
            };
            if answer == Answer::Pending {
                return !std::mem::replace(is_pending, true);
            }
            // "Refused" says that this submission did nothing, which a later leader cannot know.
            let is_turned_away = match answer {
                // One that is in the log is never refused. Another may lack an input only because
                // the transfer before it was turned away.
                Answer::Refused(it @ Refusal::Invalid(_)) => {
                    *is_pending || (rests_on_state(it) && !mutant("refuse-a-resend-for-its-input"))
                }
                Answer::Refused(_) => true,
                _ => false,
            };
            let may_be_saved = is_turned_away && *sends > 1 && !mutant("refuse-a-resend");
            if may_be_saved && waits_in_vain {
                *told = without_leader(bytes);
            } else if may_be_saved {
                if self.retries.is_empty() {
                    let gap = self.retry_gaps.next().unwrap_or_default();
                    self.retry_at_us = out.now_us() + gap.as_micros() as u64;
                    out.wake_by(self.retry_at_us);
                }
                self.retries.push(ticket);
                return false;
            }
            self.open_bytes -= bytes.len();
            let is_kept = self.recalls.keep_answer(ticket, bytes, *is_pending || *sends > 1, *told);
            self.open.remove(&ticket);
            !is_kept
        });
        tell(answers, out);
    }

    pub fn on_reply(&mut self, ticket: Ticket, reply: Reply, out: &mut Dispatch) {
        let request = match self.open.remove(&ticket) {
            Some(Open::Request(request)) => request,
            Some(Open::Order(it)) => {
                let reply = self.for_all_copies(ticket, &it, reply);
                return out.pass_on(Effect::Reply { ticket, reply });
            }
            _ => return,
        };
        match reply {
            reply if self.recalls.keep_reply(ticket, &request, &reply) => {}
            // Whoever asks for a barrier goes on to read this node's own history.
            Reply::Read { snapshot, value: ReadValue::Barrier } if snapshot > self.saved => {
                let until_us = out.now_us().saturating_add(self.patience_us());
                self.barriers.push((ticket, snapshot, until_us));
                out.wake_by(until_us);
            }
            reply => out.pass_on(Effect::Reply { ticket, reply }),
        }
    }

    /// A refusal says that nothing was done, which only an earlier leader that had the order could know.
    fn for_all_copies(&mut self, ticket: Ticket, waiting: &Waiting, reply: Reply) -> Reply {
        let is_overdue = self.overdue_closes.remove(&ticket);
        let own_send = u32::from(!is_overdue && self.route.is_some_and(|it| it != Route::Alone));
        let request = &waiting.order().request;
        let was_elsewhere = waiting.sends > own_send
            && !mutant("refuse-an-order-in-doubt")
            && !(request.is_close() && mutant("refuse-a-close-in-doubt"));
        match reply {
            // That says only whom it binds.
            Reply::Failed(Failure::Group(_)) if matches!(request, Request::Postpone { .. }) => {
                reply
            }
            Reply::Failed(failure) if was_elsewhere => Reply::Failed(match failure {
                Failure::Unvouched { best } | Failure::SnapshotTooOld { best, .. } => {
                    Failure::CloseInDoubt { best }
                }
                _ => Failure::InDoubt,
            }),
            reply => reply,
        }
    }

    pub fn on_saved(&mut self, saved: u64, out: &mut Dispatch) {
        self.saved = self.saved.max(saved);
        for (ticket, snapshot, _) in self.barriers.extract_if(.., |(_, it, _)| *it <= saved) {
            let reply = Reply::Read { snapshot, value: ReadValue::Barrier };
            out.pass_on(Effect::Reply { ticket, reply });
        }
    }

    fn fail_overdue_barriers(&mut self, out: &mut Dispatch) {
        while let Some(&(ticket, _, until_us)) = self.barriers.first()
            && out.is_due(until_us)
        {
            self.barriers.remove(0);
            out.pass_on(Effect::Reply { ticket, reply: Reply::Failed(Failure::Behind) });
        }
    }
}

/// A leader that gets nowhere still turns transfers away, but is `busy` only with a backlog.
fn shows_work(answer: Answer) -> bool {
    matches!(answer, Answer::Saved { .. } | Answer::Pending | Answer::Refused(Refusal::Busy))
}

/// The answer for bytes that a leader may have taken. Only a transfer can have been saved.
fn without_leader(bytes: &[u8]) -> Answer {
    match Transfer::decode_with_id(bytes) {
        Ok(_) => Answer::Unknown,
        Err(_) => Answer::for_invalid(Flaw::Undecodable.into()),
    }
}

fn tell(answers: Vec<(Ticket, Answer)>, out: &mut Dispatch) {
    if !answers.is_empty() {
        out.pass_on(Effect::Answers(answers));
    }
}

#[cfg(test)]
mod tests {
    use headwater_format::{Body, Invalid, encode};
    use headwater_mutants::with_mutant;

    use super::*;

    /// When ticket 0 is given up on, if its leader answers one other each 100 ms for 5 s.
    fn given_up_ms(had_leader: bool, answer: Answer) -> u64 {
        given_up_ms_among(2 * FEW_CALLS, had_leader, answer)
    }

    fn given_up_ms_among(open: usize, had_leader: bool, answer: Answer) -> u64 {
        let (mut calls, out) = (Calls::new(Tuning::default()), &mut Dispatch::default());
        calls.send(had_leader.then_some(Route::Mate { link: 1, term: 1 }), out);
        calls.submit(
            (0..open as u64).map(|ticket| (ticket, Bytes::new())).collect(),
            Sender::default(),
            out,
        );
        let has_ended = |&now_ms: &u64| {
            out.set_time(now_ms * 1000);
            if (1..=50).contains(&(now_ms / 100)) {
                calls.on_answers(vec![(now_ms / 100, answer)], out);
            }
            calls.send(Some(Route::Mate { link: 1, term: 1 }), out);
            !calls.open.contains_key(&0)
        };
        (0..).step_by(100).find(has_ended).unwrap()
    }

    /// What a client is told, if two leaders get its transfer and the second finds no input.
    fn answers_after_two_leaders() -> Vec<Answer> {
        let (mut calls, out) = (Calls::new(Tuning::default()), &mut Dispatch::default());
        let transfer = Transfer { body: Body::new(Vec::new(), Vec::new()), witnesses: Vec::new() };
        calls.submit(vec![(0, encode(&transfer).into())], Sender::default(), out);
        calls.send(Some(Route::Mate { link: 1, term: 1 }), out);
        for now_ms in (100..3_000).step_by(100) {
            out.set_time(now_ms * 1000);
            calls.send(Some(Route::Mate { link: 2, term: 2 }), out);
            calls.on_answers(vec![(0, Answer::for_invalid(Invalid::InputMissing))], out);
        }
        let answers = out.take().into_iter().flat_map(|effect| match effect {
            crate::Effect::Member(Effect::Answers(answers)) => answers,
            _ => Vec::new(),
        });
        answers.map(|(_, answer)| answer).collect()
    }

    #[test]
    fn what_an_earlier_leader_may_have_taken_is_not_refused_for_a_missing_input() {
        assert_eq!(answers_after_two_leaders(), [Answer::Unknown]);
        let refused = with_mutant("refuse-a-resend-for-its-input", answers_after_two_leaders);
        assert_eq!(refused, Some(vec![Answer::for_invalid(Invalid::InputMissing)]));
    }

    #[test]
    fn a_transfer_waits_for_as_long_as_its_leader_keeps_answering() {
        let given_up_ms = |had_leader| given_up_ms(had_leader, Answer::Pending);
        assert_eq!(given_up_ms(true), 6_500);
        assert_eq!(given_up_ms(false), 2_500, "one that waited for a leader gets no more time");
        assert_eq!(with_mutant("give-up-on-a-working-leader", || given_up_ms(true)), Some(2_500));
    }

    /// Whether a transfer that the second leader has been given outlasts the first one's refusal.
    fn outlasts_a_late_refusal() -> bool {
        let (mut calls, out) = (Calls::new(Tuning::default()), &mut Dispatch::default());
        let [old, new] = [1, 2].map(|it| Route::Mate { link: it, term: it });
        calls.submit(vec![(0, Bytes::new())], Sender::default(), out);
        [old, new].into_iter().for_each(|route| _ = calls.send(Some(route), out));
        calls.on_mates_answers(old, vec![(0, Answer::for_invalid(Invalid::TooLarge))], out);
        calls.has_transfers()
    }

    #[test]
    fn a_former_leaders_refusal_ends_nothing() {
        assert!(outlasts_a_late_refusal());
        assert_eq!(
            with_mutant("heed-a-former-leaders-refusal", outlasts_a_late_refusal),
            Some(false)
        );
    }

    #[test]
    fn no_backlog_keeps_a_transfer_waiting_for_ever() {
        let (mut calls, out) = (Calls::new(Tuning::default()), &mut Dispatch::default());
        let route = Some(Route::Mate { link: 1, term: 1 });
        calls.send(route, out);
        calls.submit((0..1_000).map(|it| (it, Bytes::new())).collect(), Sender::default(), out);
        let has_ended = |&step: &u64| {
            out.set_time(step * 100_000);
            calls.send(route, out);
            calls.on_answers(vec![(step + 1, Answer::Pending)], out);
            !calls.open.contains_key(&0)
        };
        assert_eq!((0..900).find(has_ended), Some(325));
    }

    #[test]
    fn without_a_backlog_no_answer_to_others_moves_the_deadline() {
        for answer in [Answer::Pending, Answer::Saved { snapshot: 1 }] {
            assert_eq!(given_up_ms_among(FEW_CALLS, true, answer), 2_500);
        }
    }

    #[test]
    fn a_leader_that_only_turns_others_away_gets_no_more_time_unless_it_is_busy() {
        assert_eq!(given_up_ms(true, Answer::Refused(Refusal::Stalled)), 2_500);
        assert_eq!(given_up_ms(true, Answer::for_invalid(Flaw::Undecodable.into())), 2_500);
        assert_eq!(given_up_ms(true, Answer::Refused(Refusal::Busy)), 6_500);
    }

    #[test]
    fn a_change_of_role_has_calls_made_again_and_ends_the_time_that_a_leader_had_earned() {
        let (mut calls, out) = (Calls::new(Tuning::default()), &mut Dispatch::default());
        calls.send(Some(Route::Alone), out);
        let transfers = (0..2 * FEW_CALLS as u64).map(|ticket| (ticket, Bytes::new()));
        calls.submit(transfers.collect(), Sender::default(), out);
        calls.request(u64::MAX, Request::Barrier, out);
        calls.send(Some(Route::Alone), out);
        out.set_time(2_500_000);
        calls.on_answers(vec![(1, Answer::Pending)], out);
        calls.on_role_changed();
        let (_, again) = calls.send(Some(Route::Alone), out).unwrap();
        assert!(matches!(again.last(), Some(Calling::Request(u64::MAX, _))));
        assert!(!calls.open.contains_key(&0));
    }
}
