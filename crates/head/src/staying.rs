//! A member's part in a stay: the operator's order, the stayers' signatures, and the life that
//! follows. See `journal/decisions/the-stay.md`.
//!
//! Invariant: a process has one life. It logs the next, and the shell starts it again.

mod pages;
mod votes;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{
    EntryId, HeadId, HeadView, LifeId, Manifest, PublicKey, TransferView, decode, encode,
};
use headwater_mutants::mutant;
use headwater_state::State;
use headwater_step::LogPosition;
use headwater_store::{NextLife, Record, Summary};

pub(crate) use self::pages::EarlierPages;
pub(crate) use self::votes::StayVotes;
use crate::notice::Notice;
use crate::outbox::Outbox;
use crate::request::StayOrder;

/// What the log keeps. It belongs to one life.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Facts {
    order: Option<StayOrder>,
    /// A close has cancelled an order, whose signature may be out.
    is_cancelled: bool,
    /// The inputs of pending transfers that the stay before this life has paid out.
    paid_out: Vec<EntryId>,
}

pub(crate) struct Staying {
    life: LifeId,
    /// None in the first.
    began: Option<Arc<NextLife>>,
    facts: Facts,
    logged_at: LogPosition,
    /// What the transfers that were pending at this start spend, until the life's rounds are derived.
    pending_inputs: Vec<EntryId>,
    next: Option<(Arc<NextLife>, LogPosition)>,
    has_asked_for_restart: bool,
    pub votes: StayVotes,
    pub pages: EarlierPages,
}

impl Staying {
    pub fn new(head: HeadId, summary: &Summary) -> Self {
        let pending = summary.pending.iter().filter(|_| summary.life.is_some());
        let transfers = pending.flat_map(|chunk| chunk.transfers()).filter_map(TransferView::parse);
        Self {
            life: summary.life_of(head),
            began: summary.life.clone(),
            facts: summary.staying.as_deref().and_then(|it| decode(it).ok()).unwrap_or_default(),
            logged_at: LogPosition::default(),
            pending_inputs: transfers.flat_map(|it| it.body.money_inputs()).copied().collect(),
            next: None,
            has_asked_for_restart: false,
            votes: StayVotes::default(),
            pages: EarlierPages::default(),
        }
    }

    pub fn life(&self) -> LifeId {
        self.life
    }

    pub fn began(&self) -> Option<&Arc<NextLife>> {
        self.began.as_ref()
    }

    /// A shell may have asked for the first life before the member named its own. That one is closed.
    pub fn is_own(&self, view: &HeadView) -> bool {
        view.head.as_ref().map_or(self.began.is_none(), |head| head.life() == self.life)
    }

    /// Once it is on disk, so that no restart can forget that a signature may be out.
    pub fn order(&self, out: &Outbox) -> Option<&StayOrder> {
        self.facts.order.as_ref().filter(|_| out.is_durable(self.logged_at))
    }

    pub fn on_order(&mut self, order: StayOrder, out: &mut Outbox) {
        (self.facts.order, self.facts.is_cancelled) = (Some(order), false);
        self.log(out);
    }

    /// The stay may land all the same, and the member then closes the new life.
    pub fn on_close_order(&mut self, out: &mut Outbox) {
        if self.facts.order.take().is_some() || self.next.is_some() {
            self.facts.is_cancelled = !mutant("a-stay-forgets-a-close");
            self.log(out);
        }
    }

    fn log(&mut self, out: &mut Outbox) {
        self.logged_at = out.append(Record::Staying(encode(&self.facts)));
        if let Some((next, _)) = self.next.take() {
            self.log_next(NextLife::clone(&next), out);
        }
    }

    fn log_next(&mut self, next: NextLife, out: &mut Outbox) {
        let next = Arc::new(NextLife { closes: self.facts.is_cancelled, ..next });
        self.next = Some((next.clone(), out.append(Record::NextLife(next))));
    }

    /// Logs the newest life that this member is in for good, if that is a later one, and says whether
    /// there is one. A firm that joins has only its operator's `given` manifest to go by.
    pub fn find_next(
        &mut self,
        view: &HeadView,
        (funds, given): (PublicKey, &Manifest),
        out: &mut Outbox,
    ) -> bool {
        let Some(lives) = view.lives.as_ref().filter(|_| self.next.is_none()) else {
            return self.next.is_some();
        };
        let is_in = |it: &Manifest| it.member_funded_by(&funds).is_some();
        let is_own = |it: &Manifest| {
            is_in(it) || (is_in(given) && given.includes(it)) || mutant("follow-any-stay")
        };
        let at_tip = view.ending().filter(|_| mutant("go-on-before-final"));
        let stays = view.final_stays().chain(at_tip).map(|it| (lives.manifest_after(it), it));
        if let Some((manifest, ended)) = stays.take_while(|it| is_own(&it.0)).last() {
            let editions = manifest.editions().map(Manifest::alone).collect();
            let first = Arc::new(ended.next.clone());
            self.log_next(NextLife { editions, first, closes: false }, out);
        }
        self.next.is_some()
    }

    pub fn ask_for_restart(&mut self, out: &mut Outbox) {
        if let Some((next, _)) = self.next.as_ref().filter(|it| out.is_durable(it.1))
            && !std::mem::replace(&mut self.has_asked_for_restart, true)
        {
            out.notify(Notice::NextLife { first: next.first.number() });
        }
    }

    /// `state` is the last of the life before. Afterwards nothing could tell these entries from ones
    /// that are yet to be made, so they are logged ahead of the round that drops them.
    pub fn note_paid_out(&mut self, state: &State, next: &Manifest, out: &mut Outbox) {
        let owner = |id: &EntryId| Some(state.entry(id)?.entry.address.owner);
        let is_paid_out = |id: &_| owner(id).is_some_and(|it| next.member_funded_by(&it).is_none());
        let paid_out = Vec::from_iter(
            std::mem::take(&mut self.pending_inputs).into_iter().filter(is_paid_out),
        );
        if !paid_out.is_empty() && !mutant("paid-out-inputs-wait-for-ever") {
            self.facts.paid_out = paid_out;
            self.log(out);
        }
    }

    pub fn paid_out(&self) -> &[EntryId] {
        &self.facts.paid_out
    }
}
