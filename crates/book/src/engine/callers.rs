//! A pending order ends with the token of the wallet's file that last sent it.
//! See `journal/bugs/an-order-outlived-a-token-of-the-file.md`.

use std::collections::BTreeMap;

use headwater_format::Address;

use super::Engine;
use crate::*;

type MayPay = Box<dyn Fn(Caller, &Address) -> bool + Send>;

#[derive(Default)]
pub struct Callers {
    may_pay: Option<MayPay>,
    unchecked: Vec<IdHash>,
    /// How many pending ids each has that have no order.
    cancellations: BTreeMap<Option<Caller>, usize>,
}

impl Callers {
    pub fn count(&mut self, task: &Task, is_in: bool) {
        if task.order.is_none() {
            let count = self.cancellations.remove(&task.caller).unwrap_or(0);
            let count = if is_in { count + 1 } else { count - 1 };
            self.cancellations.extend((count > 0).then_some((task.caller, count)));
        }
    }

    pub fn cancellations_of(&self, caller: Option<Caller>) -> usize {
        self.cancellations.get(&caller).copied().unwrap_or(0)
    }

    pub fn note_task(&mut self, task: &Task) {
        self.unchecked.extend(task.caller.map(|_| task.key));
    }
}

impl<R: Rows> Engine<R> {
    /// `may_pay` says whether a caller may pay from an address at that moment. Give it before the first poll.
    pub fn judge_callers_by(
        &mut self,
        may_pay: impl Fn(Caller, &Address) -> bool + Send + 'static,
    ) {
        self.callers.may_pay = Some(Box::new(may_pay));
    }

    /// Call it when callers may have lost rights.
    pub fn check_callers(&mut self) {
        self.callers.unchecked = self.open_in_order();
    }

    /// So an order outlasts the old token of a program that has changed over to a new one.
    pub(super) fn note_resend(&mut self, key: IdHash, request: &Request) {
        let task = &self.open[&key].task;
        if request.caller.zip(task.caller).is_some_and(|(new, old)| new != old)
            && !request.is_look()
            && request.action.order() == task.order.as_ref()
        {
            self.amend(key, |open| open.task.caller = request.caller);
            self.effects.tasks.push(self.open[&key].task.clone());
            self.callers.unchecked.push(key);
        }
    }

    /// It comes before anything is signed.
    pub(super) fn follow_callers(&mut self) {
        for key in std::mem::take(&mut self.callers.unchecked) {
            if let Some(may_pay) = &self.callers.may_pay
                && let Some(Task { caller: Some(caller), order: Some(order), .. }) =
                    self.open.get(&key).map(|open| &open.task)
                && !may_pay(*caller, &order.from)
                && !may_pay(*caller, &self.present(order.from))
            {
                self.cancel(key);
            }
        }
    }
}
