//! What keeps a member that has lost data from being robbed: its watchtower, the header that it
//! then owes the ledger, and the watch for rivals.

use std::sync::Arc;

use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_format::{Certificate, Hash, HeadView, Header, Parcel, mark_of};
use headwater_marks::Reply as TowerReply;
use headwater_mutants::mutant;
use headwater_store::{Chosen, Summary};

use super::{Tower, Votes};
use crate::ledger::LedgerView;
use crate::links::Links;
use crate::notice::Notice;
use crate::outbox::Outbox;
use crate::phase::Lifecycle;

impl Votes {
    /// Returns false if the reply cannot be true, and so is ignored.
    pub fn on_tower(
        &mut self,
        reply: TowerReply,
        life: &Lifecycle,
        links: &Links,
        out: &mut Outbox,
    ) -> bool {
        let certificate = reply.memory.certificate().cloned();
        if !reply.memory.is_possible()
            || !certificate.clone().is_none_or(|it| self.learn(it, life, links, out))
        {
            out.notify(Notice::FalseTowerReply);
            self.tower.on_lost();
            return false;
        }
        // One that was no news has not been verified.
        let is_true =
            |it: &Arc<Certificate>| it.verify_in_its_edition(&self.identity.known.get()).is_ok();
        self.tally
            .certificates
            .count_as_own(certificate.filter(|it| life.is_closing() && is_true(it)));
        self.tower.on_reply(reply, self.for_tower(life).cloned().as_ref(), out);
        true
    }

    /// None once that is of those who have gone on without this firm. A watchtower takes its member to
    /// have signed what it is given, and would pay their dispute fees.
    pub fn for_tower(&self, life: &Lifecycle) -> Option<&Arc<Certificate>> {
        let own = self.tally.certificates.own(life.is_closing())?;
        let (seat, edition) = (&self.identity.manifest, own.header.edition());
        let funds = seat.members[self.identity.me].keys.funds;
        // The head may have taken another manifest in place of the one that it was to join by.
        let first = seat.edition() + u32::from(mutant("feed-a-dropped-joiners-tower"));
        let has_left = edition >= first
            && self.identity.known.get().at(edition).member_funded_by(&funds).is_none();
        (!has_left || mutant("give-a-leavers-tower-later-certificates")).then_some(own)
    }

    /// A group keeps no marks, but is bound by those of the lone node that it grew from.
    pub fn on_leading(&mut self, facts: &Summary) {
        self.tower = Tower::new(false, facts);
    }

    pub fn ask_tower(&mut self, asked_us: Option<u64>, out: &mut Outbox) {
        self.tower.ask(asked_us, out);
    }

    pub fn on_tower_lost(&mut self) {
        self.tower.on_lost();
    }

    /// Has the round after `previous` marked while it is checked and run. One with false chunks
    /// may be sealed anew, and a second mark would then cost a doubt.
    pub fn on_chosen(&mut self, previous: &Header, chosen: &Chosen) {
        let Chosen { parcels, events, .. } = chosen;
        if self.tower.is_listed()
            && previous.is_signed_in_beats()
            && (parcels.iter().all(Parcel::matches_seal) || mutant("mark-false-chunks"))
            && !mutant("mark-only-what-has-run")
        {
            let mark = mark_of(previous.version_number(), chosen.previous, parcels, events);
            self.chosen_mark = Some((chosen.number(), mark));
        }
    }

    /// A mark goes out as soon as its round is logged, so that both disks sync at the same time. A
    /// step's certificate and mark share one contact.
    pub fn feed_tower(&mut self, life: &Lifecycle, ledger: &LedgerView, out: &mut Outbox) {
        let (certificates, best) = (&self.tally.certificates, self.for_tower(life).cloned());
        let is_level = certificates.is_certified(certificates.best_number());
        let may_mark = is_level && life.may_vote() && ledger.view().is_some();
        let marks = self.tally.signing.marks().chain(self.chosen_mark.take()).filter(|_| may_mark);
        self.tower.feed(best.as_ref(), marks, ledger.final_number(), out);
    }

    /// This member has signed, or may have signed, what its log lacks.
    pub fn on_data_lost(&mut self, out: &mut Outbox) {
        self.loss.on_noticed(self.tally.certificates.best_number(), out);
    }

    pub fn on_caught_up(&mut self, out: &mut Outbox) {
        self.loss.on_caught_up(self.tally.certificates.best_number(), out);
    }

    /// The ledger must get a header with at least this number, to refuse what was signed before.
    pub fn least_to_publish(&self) -> Option<u64> {
        // A doubt comes first, as it keeps the head from getting any further.
        self.tower.doubt().map(|doubt| doubt.through).or(self.loss.least_to_publish())
    }

    /// Whether to seal `round` at once, with or without transfers, to get such a header.
    pub fn needs_round(&self, round: u64) -> bool {
        // Marked rounds were open before, though this process may not know what was saved then.
        let marked = self.tower.doubt().map(|doubt| doubt.through).max(self.tower.highest_mark());
        let is_open = round <= self.tally.holds.saved() + MAX_OPEN_ROUNDS;
        Some(round) <= marked || (is_open && Some(round) <= self.loss.least_to_publish())
    }

    pub fn on_view(&mut self, view: &HeadView, life: &Lifecycle, links: &Links, out: &mut Outbox) {
        self.rivals.on_view(view, &self.tally.certificates);
        if let Some(head) = &view.head {
            self.learn(Arc::new(head.certificate.clone()), life, links, out);
        }
    }

    pub fn has_compared(&self, header: &Header) -> bool {
        self.rivals.has_compared(header)
    }

    pub fn on_rival(&mut self, number: u64) {
        self.rivals.on_found(number);
    }

    pub fn on_header_compared(&mut self, number: u64, hash: Hash, is_own: Option<bool>) {
        self.rivals.on_compared(number, hash, is_own);
    }

    /// The number of a certified header that is not on this member's chain, once.
    pub fn find_rival(&mut self, out: &mut Outbox) -> Option<u64> {
        self.rivals.check(&self.tally.certificates, out);
        self.rivals.take_found()
    }
}
