//! Runs the rounds that all peers are sending a member that is far behind, in batches on another thread.

use super::Member;
use super::keeper::Keeper;
use crate::jobs::redo::{Redone, Rounds};
use crate::jobs::replay::Replayed;

impl Member {
    /// A group's leader may be deposed while a batch runs, and could then not log it. In a close,
    /// the head may end below the batch.
    pub(super) fn may_run_batches(&self) -> bool {
        self.role.voter().is_some_and(|voter| voter.term.is_none())
            && !self.keeper.life.is_closing()
            && self.keeper.ledger.final_certificate().is_none()
    }

    pub(super) fn run_next_batch(&mut self) {
        let may_run = self.may_run_batches();
        let Keeper { catch_up, executor, votes, out, .. } = &mut self.keeper;
        catch_up.allow_batches(may_run);
        let Some(newest) = executor.header().filter(|_| executor.is_idle()) else { return };
        let is_plain = votes.signing().oldest().is_none();
        let (batch, spent) = catch_up.take_batch(newest.number, is_plain, out);
        let headers = || batch.iter().flat_map(Rounds::headers);
        let Some(last) = headers().next_back().map(|it| it.number) else { return };
        let next = headers().find(|it| it.number > newest.number);
        match next.map(|it| it.previous == newest.hash()) {
            None if is_plain => {}
            Some(true) if is_plain => executor.start_batch(last, batch, spent, out),
            // These meet rounds of its own, which may have to give way.
            _ => {
                if !self.replay(batch.into_iter().flat_map(Rounds::into_verified).collect()) {
                    self.keeper.catch_up.on_batch_failed(&mut self.keeper.out);
                }
            }
        }
    }

    pub(super) fn on_batch_ended(&mut self, redone: Option<Redone>) {
        let last = self.keeper.ledger.last_snapshot();
        match redone.filter(|all| all.iter().all(|(_, view, _)| view.header.number <= last)) {
            Some(rounds) => self.on_replayed(Replayed { rounds, has_diverged: false }),
            // Run one by one, the rounds then show which of them is at fault.
            None => {
                self.keeper.catch_up.on_batch_failed(&mut self.keeper.out);
                self.load_again();
            }
        }
    }
}
