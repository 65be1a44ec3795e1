//! A member's part in a stay: the operator's order, the stayers' signatures, and the life that
//! follows. See `journal/decisions/the-stay.md`.
//!
//! Invariant: a process has one life. It logs the next, and the shell starts it again.

mod lists;
mod old_installs;
mod pages;
mod votes;

use std::sync::Arc;

use headwater_format::{HeadId, HeadView, LifeId, Manifest, PublicKey, decode, encode};
use headwater_mutants::mutant;
use headwater_state::State;
use headwater_step::LogPosition;
use headwater_store::{NextLife, PaidOut, Record, StandingClose, Summary};

use self::lists::StayLists;
use self::old_installs::OldInstalls;
pub(crate) use self::pages::EarlierPages;
pub(crate) use self::votes::StayVotes;
use crate::intake::Promised;
use crate::notice::Notice;
use crate::outbox::Outbox;
use crate::request::StayOrder;
use crate::timing::RECONNECT_US;

pub(crate) struct Staying {
    life: LifeId,
    /// None in the first.
    began: Option<Arc<NextLife>>,
    pub old_installs: OldInstalls,
    order: Option<StayOrder>,
    close: Option<StandingClose>,
    paid_out: PaidOut,
    /// The last snapshot of an earlier life in which it has looked for those.
    looked_at: Option<u64>,
    logged_at: LogPosition,
    /// With where the log has it.
    next: Option<(Arc<NextLife>, LogPosition)>,
    /// Until then, a peer may yet show that a carried close is void.
    pub doubts_until_us: u64,
    /// See [`crate::Event::HeardStayers`].
    pub heard_before: Option<u64>,
    has_asked_for_restart: bool,
    /// Why it does not sign the stay that is ordered.
    pub obstacle: Option<&'static str>,
    pub lists: StayLists,
    pub votes: StayVotes,
    pub pages: EarlierPages,
}

impl Staying {
    pub fn new(head: HeadId, summary: &Summary, now_us: u64) -> Self {
        let (order, close, paid_out, logged_at, next, has_asked_for_restart) = <_>::default();
        let (obstacle, lists, votes, pages) = <_>::default();
        let mut this = Self {
            life: summary.life_of(head),
            began: summary.life.clone(),
            old_installs: OldInstalls::new(summary.is_plain),
            order,
            close,
            paid_out,
            looked_at: None,
            heard_before: None,
            doubts_until_us: now_us + RECONNECT_US,
            logged_at,
            next,
            has_asked_for_restart,
            obstacle,
            lists,
            votes,
            pages,
        };
        this.copy(summary);
        this
    }

    /// Takes what the log says, which in a group is the leader's word.
    pub fn copy(&mut self, Summary { staying, .. }: &Summary) {
        self.order = staying.order.as_deref().and_then(|it| decode(it).ok());
        (self.close, self.paid_out) = (staying.close, staying.paid_out.clone());
        self.looked_at = None;
    }

    pub fn life(&self) -> LifeId {
        self.life
    }

    pub fn is_behind(&self, known: &Manifest) -> bool {
        !known.is_of_first_life() && known.life() != self.life
    }

    pub fn began(&self) -> Option<&Arc<NextLife>> {
        self.began.as_ref()
    }

    /// A shell may have asked for the first life before the member named its own. That one is closed.
    pub fn is_own(&self, view: &HeadView) -> bool {
        view.head.as_ref().map_or(self.began.is_none(), |head| head.life() == self.life)
    }

    pub fn given_order(&self) -> Option<&StayOrder> {
        self.order.as_ref()
    }

    /// Once it is on disk, so that no restart can forget that a signature may be out.
    pub fn order(&self, out: &Outbox) -> Option<&StayOrder> {
        self.order.as_ref().filter(|_| out.is_durable(self.logged_at))
    }

    pub fn on_order(&mut self, order: StayOrder, out: &mut Outbox) {
        (self.order, self.close) = (Some(order), None);
        self.log(out);
    }

    /// A stay may land all the same, and the member then closes the new life. Unless the ledger shows
    /// the head open, it may have signed one on a disk that is gone.
    pub fn on_close_order(&mut self, fresh: Option<&HeadView>, out: &mut Outbox) {
        let is_open = fresh.is_some_and(|it| !it.shows_close());
        let is_new_to_stays = self.old_installs.has_a_node()
            && self.close.is_none()
            && !mutant("a-close-bars-the-old-release");
        let has_signed_none = is_open || is_new_to_stays || mutant("a-lost-disk-forgets-a-close");
        if self.order.take().is_some() || !has_signed_none {
            self.close = (!mutant("a-stay-forgets-a-close")).then_some(StandingClose::Undated);
            if !fresh.is_some_and(|view| self.date_close(view, out)) {
                self.log(out);
            }
        }
    }

    /// `view` must be fresh. Returns whether it has logged that the close came before any stay was final.
    pub fn date_close(&mut self, view: &HeadView, out: &mut Outbox) -> bool {
        let is_before = view.final_stays().next().is_none() || mutant("date-any-close");
        let is_news = self.close == Some(StandingClose::Undated) && is_before;
        if is_news {
            self.close = Some(StandingClose::BeforeTheStay);
            self.log(out);
        }
        is_news
    }

    pub fn close(&self) -> Option<StandingClose> {
        self.close
    }

    fn log(&mut self, out: &mut Outbox) {
        let (order, paid_out) = (self.order.as_ref().map(encode), self.paid_out.clone());
        let facts = headwater_store::Staying { order, close: self.close, paid_out };
        self.logged_at = out.append(Record::Staying(facts));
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
            let next = Arc::new(NextLife { editions, first: Arc::new(ended.next.clone()) });
            self.next = Some((next.clone(), out.append(Record::NextLife(next))));
        }
        self.next.is_some()
    }

    pub fn next(&self) -> Option<&NextLife> {
        self.next.as_ref().map(|it| &*it.0)
    }

    /// A process that cannot start again must still guard the life that has its money.
    pub fn life_to_guard(&self) -> LifeId {
        let next = self.next().filter(|_| !mutant("guard-only-its-own-life"));
        next.map_or(self.life, |it| it.manifest().life())
    }

    pub fn ask_for_restart(&mut self, has_heard: bool, out: &mut Outbox) {
        if let Some((next, _)) = self.next.as_ref().filter(|it| out.is_durable(it.1))
            && !std::mem::replace(&mut self.has_asked_for_restart, true)
        {
            out.notify(Notice::NextLife { first: next.first.number(), has_heard });
        }
    }

    /// `state` is of an earlier life. Afterwards nothing could tell these entries from ones that are
    /// yet to be made, so they are logged ahead of the round that drops them. Returns whether it has looked.
    pub fn note_paid_out(
        &mut self,
        promised: &Promised,
        state: &State,
        known: &Manifest,
        out: &mut Outbox,
    ) -> bool {
        let header = state.header();
        if self.looked_at.replace(header.number) == Some(header.number) {
            return false;
        }
        let later = Vec::from_iter(known.stays().filter(|it| it.0.edition() > header.edition()));
        let ending = later.first().filter(|it| it.1.after == header.reference());
        let mut found = self.paid_out.clone();
        for (id, made_for) in promised.pending_inputs() {
            let held_by = state.entry(&id).map(|it| it.entry.address.owner);
            let pays = |next: &Manifest, owner: Option<PublicKey>| {
                owner.is_some_and(|it| next.member_funded_by(&it).is_none())
            };
            let mut to_come = later.iter().skip(ending.iter().len());
            if ending.is_some_and(|it| pays(it.0, held_by)) {
                found.unspent.push(id);
            } else if to_come.any(|it| pays(it.0, held_by.or(made_for))) {
                found.unless_spent.push(id);
            }
        }
        for ids in [&mut found.unspent, &mut found.unless_spent] {
            ids.sort_unstable();
            ids.dedup();
        }
        if found != self.paid_out && !mutant("paid-out-inputs-wait-for-ever") {
            self.paid_out = found;
            self.log(out);
        }
        true
    }

    pub fn paid_out(&self) -> &PaidOut {
        &self.paid_out
    }
}
