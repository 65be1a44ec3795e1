//! Rejects a logged transfer once the maker of one of its inputs is rejected.
//!
//! History cannot show that: an entry's id does not name its maker.

use std::collections::VecDeque;

use foldhash::HashSet;
use headwater_format::{Answer, EntryId, HeadId, Invalid, Rejection, TransferId};
use headwater_mutants::mutant;
use headwater_state::Checked;
use headwater_store::{PaidOut, Skipped};

use super::{Logged, Transfer};
use crate::evidence::Evidence;

/// A spender is in the lane soon after its maker, or never.
const MOST_REMEMBERED: usize = 1 << 16;
const NEVER_MADE: Answer = Answer::Rejected(Rejection::InputNeverMade);
const PAID_OUT: Answer = Answer::Rejected(Rejection::OwnerLeft);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Void {
    /// A rejected transfer would have made it.
    Entry(EntryId),
    /// It was rejected as an orphan.
    Transfer(TransferId),
    /// A stay has dropped it unspent.
    PaidOut(EntryId),
    /// It was rejected, as it spends such an entry.
    TooLate(TransferId),
}

impl Void {
    fn start(&self) -> u64 {
        match self {
            Self::Entry(id) | Self::PaidOut(id) => start_of(&id.0),
            Self::Transfer(id) | Self::TooLate(id) => start_of(&id.0),
        }
    }
}

fn start_of(id: &[u8; 32]) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|at| id[at]))
}

#[derive(Default)]
pub(super) struct Orphans {
    head: HeadId,
    known: HashSet<Void>,
    oldest_first: VecDeque<Void>,
    /// The logged transfers have not been looked through for these.
    news: Vec<Void>,
    /// Once these have been made, only a stay or a transfer can have taken them away.
    paid_out_unless_spent: HashSet<EntryId>,
}

/// All that would make it an orphan.
fn needs(checked: &Checked) -> impl Iterator<Item = Void> {
    let inputs = checked.inputs().iter();
    inputs.flat_map(|&it| [Void::Entry(it), Void::PaidOut(it)]).chain([Void::Transfer(checked.id)])
}

impl Orphans {
    pub fn of(head: HeadId, ended: &Skipped) -> Self {
        let mut this = Self { head, ..Self::default() };
        ended.iter().for_each(|it| this.note_end(it.id, Answer::for_invalid(it.reason)));
        this
    }

    pub fn made_by(&self, checked: &Checked) -> impl Iterator<Item = EntryId> + use<> {
        checked
            .transfer()
            .map(|it| it.body.made_entries(self.head, checked.id))
            .into_iter()
            .flatten()
    }

    pub fn on_logged(&mut self, checked: &Checked) {
        self.news.extend(needs(checked).filter(|it| self.known.contains(it)));
    }

    pub fn on_answer(&mut self, checked: &Checked, answer: Answer) {
        if matches!(answer, Answer::Rejected(_)) {
            self.made_by(checked).for_each(|id| self.note(Void::Entry(id)));
        }
        self.note_end(checked.id, answer);
    }

    fn note_end(&mut self, id: TransferId, answer: Answer) {
        match answer {
            NEVER_MADE => self.note(Void::Transfer(id)),
            PAID_OUT => self.note(Void::TooLate(id)),
            _ => {}
        }
    }

    fn note(&mut self, void: Void) {
        if self.known.insert(void) {
            self.oldest_first.push_back(void);
            self.news.push(void);
        }
        if self.oldest_first.len() > MOST_REMEMBERED {
            self.oldest_first.pop_front().inspect(|oldest| _ = self.known.remove(oldest));
        }
    }
}

impl Logged {
    /// The answer for a transfer that was not logged. Its spender may be.
    pub fn on_unlogged(&mut self, checked: &Checked, answer: Answer) {
        self.orphans.on_answer(checked, answer);
    }

    pub fn on_paid_out(&mut self, PaidOut { unspent, unless_spent }: PaidOut) {
        self.orphans.news.extend(unspent.into_iter().map(Void::PaidOut));
        self.orphans.paid_out_unless_spent = unless_spent.into_iter().collect();
    }

    /// For a node that never had the state on which a life was settled.
    pub(super) fn look_for_paid_out(&mut self, evidence: Evidence) {
        let wanted = &self.orphans.paid_out_unless_spent;
        let state = evidence.state.filter(|_| evidence.is_state_current && !wanted.is_empty());
        let Some(state) = state.map(|it| it.read()) else { return };
        let made = self.transfers.values().flat_map(|it| self.orphans.made_by(&it.checked));
        let to_be_made: HashSet<_> = made.collect();
        let is_gone =
            |it| wanted.contains(it) && !to_be_made.contains(it) && state.entry(it).is_none();
        let lacks = Vec::from_iter(
            self.transfers.values().map(|it| it.checked.inputs().iter().any(is_gone)),
        );
        for (transfer, lacks) in self.transfers.values_mut().zip(lacks) {
            let since = transfer.lacks_paid_out_since.unwrap_or(state.header().number);
            transfer.lacks_paid_out_since = lacks.then_some(since);
        }
    }

    /// Why a transfer lacks an input, as far as this member remembers.
    pub fn why_missing(&self, id: TransferId) -> Invalid {
        let reasons = [
            (Void::Transfer(id), Invalid::InputNeverMade),
            (Void::TooLate(id), Invalid::OwnerLeft),
        ];
        let known = reasons.into_iter().find(|it| self.orphans.known.contains(&it.0));
        known.map_or(Invalid::InputMissing, |it| it.1)
    }

    pub(super) fn reject_orphans(&mut self) {
        if self.orphans.news.is_empty() || mutant("keep-the-orphans") {
            return;
        }
        // There can be millions of inputs, so this has only a few bytes of each.
        let mut waiting = Vec::new();
        for (&number, Transfer { checked, .. }) in &self.transfers {
            let ids = checked.inputs().iter().map(|it| &it.0).chain([&checked.id.0]);
            waiting.extend(ids.map(|id| (start_of(id), number)));
        }
        waiting.sort_unstable();
        while let Some(void) = self.orphans.news.pop() {
            let answer = if matches!(void, Void::PaidOut(_)) { PAID_OUT } else { NEVER_MADE };
            let start = void.start();
            let near = &waiting[waiting.partition_point(|it| it.0 < start)..];
            for &(_, number) in near.iter().take_while(|it| it.0 == start) {
                if self
                    .transfers
                    .get(&number)
                    .is_some_and(|it| needs(&it.checked).any(|it| it == void))
                {
                    self.end(number, answer);
                }
            }
        }
    }
}
