//! A voter's way from a round's last seal to its header.
//!
//! A light round is logged as soon as it is whole, together with the certificate and the holds that
//! the same beats brought. That one sync then runs while the round is checked and executed.

use std::sync::Arc;

use headwater_format::{HeadEvent, Header, next_ledger_height};
use headwater_mutants::mutant;
use headwater_step::{HEAVY_ROUND_TRANSFERS, WholeRound};
use headwater_store::Chosen;

use super::keeper::Keeper;
use super::voter::{NextRound, Voter};
use crate::intake::Mail;
use crate::jobs::Task;
use crate::jobs::state::{FullRound, Plain, Ran};
use crate::ledger::LedgerClock;

/// A round waits this long at most for the check of the votes that are to share its sync.
const VOTES_WAIT_US: u64 = 1_000;
/// A larger round is logged only once it has run, as several of those overlap anyway.
const MOST_CHOSEN_BYTES: usize = 256 * 1024;

impl Voter {
    /// Settles what the next round is made of, once its seals are in, and logs that if it is light.
    pub fn choose(&mut self, keeper: &mut Keeper) {
        let Some((previous, events)) = self.next_events(keeper) else { return };
        let (number, now_us) = (previous.number + 1, keeper.out.now_us());
        let since_us = match self.next_round {
            NextRound::Chosen => return,
            NextRound::Sealed { since_us } => since_us,
            NextRound::Open => now_us,
        };
        if keeper.votes.tally.is_checking() && now_us < since_us + VOTES_WAIT_US {
            return self.next_round = NextRound::Sealed { since_us };
        }
        self.next_round = NextRound::Chosen;
        let parcels = self.lanes.parcels().light_round(number, MOST_CHOSEN_BYTES);
        // Other rounds depend on more than the record has: on a peer's word, or on a new manifest.
        let is_plain = |it: &Vec<_>| {
            previous.changing().is_none() && self.old_rounds.pattern(previous, it).is_none()
        };
        let Some(parcels) = parcels.filter(is_plain) else {
            return self.execute(keeper);
        };
        let hash = keeper.votes.tally.hash_of(previous);
        let chosen = Arc::new(Chosen { previous: hash, parcels, events });
        keeper.votes.on_chosen(&previous.clone(), &chosen);
        keeper.executor.log_chosen(chosen, &mut keeper.out);
        // The write must be on its way before the round runs.
        keeper.out.poll_again();
    }

    /// The newest header and the ledger events of the round after it, once that may run, its seals
    /// are in, and none of them is ahead of the ledger.
    fn next_events<'a>(&self, keeper: &'a Keeper) -> Option<(&'a Header, Vec<HeadEvent>)> {
        let may_run = self.may_start_rounds(keeper)
            && keeper.executor.is_idle()
            && keeper.is_seated_for(keeper.executor.executed() + 1);
        let previous = keeper.executor.header().filter(|_| may_run)?;
        let events = self.events_after(previous.number, previous.ledger_height, keeper);
        Some((previous, events.filter(|_| !previous.last)?))
    }

    fn events_after(&self, number: u64, height: u64, keeper: &Keeper) -> Option<Vec<HeadEvent>> {
        let (ledger, now) = (&keeper.ledger, keeper.out.now());
        let mut seals = self.lanes.parcels().seals(number + 1)?;
        let next_height = next_ledger_height(height, seals.clone());
        let is_early = seals.any(|seal| LedgerClock::is_ahead(ledger.clock(), seal, now));
        ledger.events_between(height, next_height).filter(|_| !is_early)
    }

    /// The round's parcels, once all are checked.
    fn whole_round(&mut self, number: u64, keeper: &mut Keeper) -> Option<WholeRound> {
        let whole = self.lanes.whole_round(number);
        let blame = |liar| self.blame(liar, "its chunks are not those that it sealed", keeper);
        whole.map_err(blame).ok()?
    }

    /// Puts the round after the running one behind it, if that is ready too. A group's leader does
    /// not, as it can set only one round aside if it is deposed.
    pub fn queue(&mut self, keeper: &mut Keeper) {
        let Some((after, events)) = self.events_to_queue(keeper) else { return };
        let Some(WholeRound { parcels, checked }) = self.whole_round(after.number + 1, keeper)
        else {
            return;
        };
        if keeper
            .executor
            .header()
            .is_some_and(|it| self.old_rounds.pattern(it, &parcels).is_none())
        {
            let round = FullRound { parcels, events, checked, pattern: None };
            let certified = keeper.votes.certificates().certified();
            keeper.executor.queue(round, after, certified, &mut keeper.out);
        }
    }

    /// With what the running round's header must be like.
    fn events_to_queue(&self, keeper: &Keeper) -> Option<(Plain, Vec<HeadEvent>)> {
        let may_queue = keeper.executor.can_queue()
            && self.term.is_none()
            && self.may_start_rounds(keeper)
            && !mutant("run-rounds-one-by-one");
        let before = Plain::of(keeper.executor.header().filter(|_| may_queue)?)?;
        let seals = self.lanes.parcels().seals(before.number + 1)?;
        let after = before.next(next_ledger_height(before.ledger_height, seals));
        let events = self.events_after(after.number, after.ledger_height, keeper)?;
        keeper.is_seated_for(after.number + 1).then_some((after, events))
    }

    /// Runs the chosen round, once all of it is checked.
    pub fn execute(&mut self, keeper: &mut Keeper) {
        let NextRound::Chosen = self.next_round else { return };
        let Some((previous, events)) = self.next_events(keeper) else {
            return self.next_round = NextRound::Open;
        };
        let Some(WholeRound { parcels, checked }) = self.whole_round(previous.number + 1, keeper)
        else {
            return;
        };
        let previous = keeper.executor.header().expect("the round follows on from it");
        self.next_round = NextRound::Open;
        let pattern = self.old_rounds.pattern(previous, &parcels).map(Box::new);
        let round = FullRound { parcels, events, checked, pattern };
        let certified = keeper.votes.certificates().certified();
        if let Some(ran) = keeper.executor.start(round, certified, &mut keeper.out) {
            self.on_ran(ran, keeper);
            if self.lanes.parcels().seals(keeper.executor.executed() + 1).is_some() {
                keeper.out.poll_again();
            }
        }
    }

    pub fn on_ran(&mut self, ran: Ran, keeper: &mut Keeper) {
        let Ran { executed, view, checked } = ran;
        let (round, out) = (&executed.round, &mut keeper.out);
        let logged_at = keeper.executor.on_ran(&executed, view, out);
        keeper.intake.post(Mail::Executed(self.lanes.on_executed(round)));
        if round.results.ids.len() > HEAVY_ROUND_TRANSFERS {
            out.run(Task::Free(checked));
        }
        keeper.votes.tally.on_executed(executed, logged_at, out);
    }
}
