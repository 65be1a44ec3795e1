//! Callers' requests on their way into the engine. A long one goes in slices, so that a short one,
//! or an answer from the head, never waits behind all of it.

use std::collections::VecDeque;
use std::io;

use headwater_book::{Keyed, Report, Request, State};
use tokio::sync::oneshot;

use super::Wallet;
use super::waiting::{Alarm, Line, Ticket, Waiting};
use super::writers::{Batch, Word};

/// A call with no more orders than this is lone: it goes ahead of batches, here and in the engine.
const LONE_ORDERS: usize = 16;
/// About a millisecond of the engine's time.
const SLICE_ORDERS: usize = 512;

/// Takes from a caller's rate, and says whether one more new id may go on.
pub type Allowance = Box<dyn Fn() -> bool + Send>;

pub struct Call {
    requests: VecDeque<Keyed>,
    lines: VecDeque<Line>,
    allowance: Option<Allowance>,
    tickets: Vec<Option<Ticket>>,
    caller: oneshot::Sender<Vec<Option<Ticket>>>,
    alarm: Alarm,
}

impl Call {
    pub fn new(
        requests: Vec<Request>,
        allowance: Option<Allowance>,
        alarm: Alarm,
    ) -> (Self, oneshot::Receiver<Vec<Option<Ticket>>>) {
        let (is_lone, (caller, replied)) = (requests.len() <= LONE_ORDERS, oneshot::channel());
        let tickets = Vec::with_capacity(requests.len());
        let lines = requests.iter().map(|_| Line::new(&alarm)).collect();
        let requests = requests.into_iter().map(|it| Request { is_lone, ..it }.into()).collect();
        (Self { requests, lines, allowance, tickets, caller, alarm }, replied)
    }

    fn tells_only_endings(&self) -> bool {
        let has_ended =
            |it: &Ticket| matches!(it.reply, Ok(Report { state: State::Ended { .. }, .. }));
        self.tickets.iter().flatten().all(has_ended)
    }

    fn into_reply(self) -> Word {
        let Self { tickets, caller, alarm, .. } = self;
        Box::new(move || {
            let _ = caller.send(tickets);
            drop(alarm);
        })
    }

    fn take(&mut self, count: usize, wallet: &mut Wallet, waiting: &mut Waiting) -> io::Result<()> {
        if count > LONE_ORDERS {
            wallet.warm_for(self.requests.range(..count));
            waiting.warm(self.requests.range(..count).map(Keyed::key));
        }
        for (request, line) in self.requests.drain(..count).zip(self.lines.drain(..count)) {
            if let Some(allow) = &self.allowance
                && wallet.is_new(&request)?
                && !allow()
            {
                // So the new ids that are taken are the call's first.
                self.allowance = Some(Box::new(|| false));
                self.tickets.push(None);
            } else {
                self.tickets.push(Some(waiting.ticket(
                    request.key(),
                    wallet.request(request)?,
                    line,
                )));
            }
        }
        Ok(())
    }
}

#[derive(Default)]
pub struct Calls {
    lone: VecDeque<Call>,
    long: VecDeque<Call>,
}

impl Calls {
    pub fn add(&mut self, call: Call) {
        let line = if call.requests.len() <= LONE_ORDERS { &mut self.lone } else { &mut self.long };
        line.push_back(call);
    }

    pub fn is_empty(&self) -> bool {
        self.lone.is_empty() && self.long.is_empty()
    }

    /// Takes all the lone ones, and a slice of the others. `done` gets the replies to those that are.
    pub fn take(
        &mut self,
        wallet: &mut Wallet,
        waiting: &mut Waiting,
        done: &mut Batch,
    ) -> io::Result<()> {
        for (line, mut room) in [(&mut self.lone, usize::MAX), (&mut self.long, SLICE_ORDERS)] {
            while let Some(call) = line.front_mut().filter(|_| room > 0) {
                let count = call.requests.len().min(room);
                call.take(count, wallet, waiting)?;
                room -= count;
                match line.pop_front_if(|it| it.requests.is_empty()) {
                    Some(call) if call.tells_only_endings() => done.of_book.push(call.into_reply()),
                    call => done.orders.words.extend(call.map(Call::into_reply)),
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use headwater_book::Action;

    use super::*;
    use crate::core::crowding::new_wallet;

    #[test]
    fn a_lone_call_passes_a_long_one_whose_allowance_covers_only_its_first_ids() {
        let (mut wallet, _, _folder) = new_wallet();
        let cancel = |id: usize| Request::new(id.to_string(), Action::Cancel);
        // The rate is used up within the second slice, and comes back at once.
        let asked = AtomicUsize::new(0);
        let allowance = move || asked.fetch_add(1, Relaxed) != SLICE_ORDERS + 7;
        let ids = (0..3 * SLICE_ORDERS).chain([0]);
        let (long, mut long_reply) =
            Call::new(ids.map(cancel).collect(), Some(Box::new(allowance)), None);
        let (lone, mut lone_reply) = Call::new(vec![cancel(usize::MAX)], None, None);
        let (mut calls, waiting) = (Calls::default(), &mut Waiting::default());
        [long, lone].into_iter().for_each(|it| calls.add(it));
        let mut take = |calls: &mut Calls, wallet: &mut Wallet| {
            let mut done = Batch::default();
            calls.take(wallet, waiting, &mut done).unwrap();
            assert!(done.of_book.is_empty(), "a pending id is told of before it is written");
            done.orders.words.into_iter().for_each(|tell| tell());
        };
        take(&mut calls, &mut wallet);
        assert!(lone_reply.try_recv().is_ok() && wallet.summary().pending == 1 + SLICE_ORDERS);
        while !calls.is_empty() {
            take(&mut calls, &mut wallet);
        }
        let are_taken = long_reply.try_recv().unwrap().into_iter().map(|it| it.is_some());
        assert!(are_taken.eq((0..3 * SLICE_ORDERS).map(|at| at < SLICE_ORDERS + 7).chain([true])));
    }
}
