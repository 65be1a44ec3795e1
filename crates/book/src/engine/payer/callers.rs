//! A pending order ends once no token of the wallet's file that has sent it may pay it.
//! See `journal/bugs/an-order-outlived-a-token-of-the-file.md`.

use std::collections::{BTreeMap, BTreeSet};

use headwater_format::Address;
use headwater_mutants::mutant;

use super::Payer;
use crate::engine::Engine;
use crate::*;

type MayPay = Box<dyn Fn(Caller, &Address) -> bool + Send>;

#[derive(Default)]
pub struct Callers {
    may_pay: Option<MayPay>,
    has_partner: bool,
    unchecked: Vec<IdHash>,
    /// Orders that have no good token here, and may have one at the partner. None of them is signed.
    held: BTreeSet<IdHash>,
    /// Such orders that go on, as the partner has just said that it has one. This is never stored,
    /// since the token could leave the partner's file unseen.
    vouched: BTreeSet<IdHash>,
    /// Orders that were handed over as a customer's, which the partner has yet to bear out.
    unconfirmed: BTreeSet<IdHash>,
    /// How many pending ids each has that have no order.
    cancellations: BTreeMap<Option<Caller>, usize>,
}

fn first_token(task: &Task) -> Option<Caller> {
    task.senders.first().map(|sender| sender.token)
}

/// Whether it is said to be a customer's, and only tokens of the file stand behind that.
fn is_handed_for_customer(task: &Task) -> bool {
    task.token.is_some()
        && !task.senders.is_empty()
        && task.senders.iter().all(|sender| sender.judged_by.is_some())
        && !mutant("wallet-ties-customers-to-the-partner")
}

impl Callers {
    pub fn count(&mut self, task: &Task, is_in: bool) {
        if task.order.is_none() {
            let count = self.cancellations.remove(&first_token(task)).unwrap_or(0);
            let count = if is_in { count + 1 } else { count - 1 };
            self.cancellations.extend((count > 0).then_some((first_token(task), count)));
        }
    }

    /// Those of the token that has sent this one.
    pub fn cancellations_beside(&self, task: &Task) -> usize {
        self.cancellations.get(&first_token(task)).copied().unwrap_or(0)
    }

    pub fn note_task(&mut self, task: &Task) {
        self.unchecked.extend(first_token(task).map(|_| task.key));
    }

    pub fn holds(&self, key: IdHash) -> bool {
        self.held.contains(&key)
    }

    pub fn forget_partners_word(&mut self) {
        self.unchecked.extend(std::mem::take(&mut self.vouched));
    }
}

impl Payer {
    /// `may_pay` says whether a caller may pay from an address at that moment. Give it before the first
    /// poll. A wallet that `has_partner` only holds an order back, until [`Self::cancel_if_held`].
    pub fn judge_callers_by(
        &mut self,
        may_pay: impl Fn(Caller, &Address) -> bool + Send + 'static,
        has_partner: bool,
    ) {
        self.callers.may_pay = Some(Box::new(may_pay));
        self.callers.has_partner = has_partner && !mutant("wallet-cancels-without-its-partner");
    }

    /// Call it when callers' rights may have changed.
    pub fn check_callers(&mut self) {
        self.callers.unchecked = self.open_in_order();
    }

    /// For those of [`Self::take_unconfirmed_orders`] that the partner has not answered about.
    pub fn keep_unconfirmed(&mut self, keys: BTreeSet<IdHash>) {
        self.callers.unconfirmed.extend(keys);
    }

    /// The partner has just said that its file has a good token of this order. That counts until
    /// it is next asked, or this wallet takes over.
    pub fn release_if_held(&mut self, key: IdHash) {
        if self.callers.holds(key) {
            self.callers.vouched.insert(key);
            self.callers.unchecked.push(key);
        }
    }

    /// These have sent the same order too. So it outlasts the old token of a program that has changed
    /// over to a new one.
    pub fn add_senders(&mut self, key: IdHash, senders: &[Sender]) {
        let Some(task) = self.open.get_mut(&key).map(|open| &mut open.task) else { return };
        // With none, it depends on no token of the file.
        if task.senders.is_empty() {
            return;
        }
        let mut has_changed = false;
        for sender in senders {
            has_changed |= sender.join(&mut task.senders);
        }
        if has_changed {
            self.effects.tasks.push(task.clone());
            self.callers.unchecked.push(key);
        }
    }
}

impl<R: Rows> Engine<R> {
    /// The orders that wait for the partner's word on their tokens, or go on only by it.
    pub fn held_orders(&mut self) -> BTreeSet<IdHash> {
        self.follow_callers();
        let Callers { held, vouched, .. } = &mut self.payer.callers;
        let is_undecided =
            |key: &_| self.payer.open.get(key).is_some_and(|it| it.task.verdict.is_none());
        held.retain(is_undecided);
        vouched.retain(is_undecided);
        held.union(vouched).copied().collect()
    }

    /// Ask the partner about these now, so that they outlast the token that it has handed them over with.
    pub fn take_unconfirmed_orders(&mut self) -> BTreeSet<IdHash> {
        self.follow_callers();
        std::mem::take(&mut self.payer.callers.unconfirmed)
    }

    /// The partner is cancelling the same order, and may die before that is saved.
    pub fn cancel_with_partner(&mut self, key: IdHash) {
        if self.payer.open.contains_key(&key) {
            self.cancel(key);
        }
    }

    /// Call it if the partner has not vouched for an order that was held before it was asked.
    pub fn cancel_if_held(&mut self, key: IdHash) {
        self.payer.callers.unchecked.extend(self.payer.callers.vouched.take(&key));
        self.follow_callers();
        if self.payer.callers.held.remove(&key) && self.payer.open.contains_key(&key) {
            self.cancel(key);
        }
    }

    pub(super) fn note_resend(&mut self, key: IdHash, request: &Request) {
        let at_present = |it: &Order| Order { from: self.reader.present(it.from), ..it.clone() };
        let order = self.payer.open[&key].task.order.as_ref().map(at_present);
        if !request.is_look() && order.is_some() && request.action.order() == order.as_ref() {
            self.payer.add_senders(key, &request.senders);
            let task = &mut self.payer.open.get_mut(&key).expect("it is pending").task;
            let is_from_its_customer = request.senders.is_empty() && request.token == task.token;
            if is_from_its_customer && is_handed_for_customer(task) {
                task.senders.clear();
                self.payer.effects.tasks.push(task.clone());
                self.payer.callers.unchecked.push(key);
            }
        }
    }

    /// It comes before anything is signed.
    pub(crate) fn follow_callers(&mut self) {
        for key in std::mem::take(&mut self.payer.callers.unchecked) {
            let Some(open) = self.payer.open.get(&key).filter(|it| it.task.verdict.is_none())
            else {
                continue;
            };
            if self.payer.callers.has_partner && is_handed_for_customer(&open.task) {
                self.payer.callers.unconfirmed.insert(key);
            }
            let has_changed = match self.is_wanted(&open.task) {
                true => self.payer.callers.held.remove(&key),
                false if self.payer.callers.has_partner => self.payer.callers.held.insert(key),
                false => {
                    self.cancel(key);
                    continue;
                }
            };
            if has_changed {
                self.reconsider(key);
            }
        }
    }

    fn is_wanted(&self, task: &Task) -> bool {
        let (Some(may_pay), Some(order)) = (&self.payer.callers.may_pay, &task.order) else {
            return true;
        };
        let is_good =
            |token| may_pay(token, &order.from) || may_pay(token, &self.reader.present(order.from));
        task.senders.is_empty()
            || self.payer.callers.vouched.contains(&task.key)
            || task.senders.iter().any(|it| it.judged_by.is_none_or(is_good))
    }
}
