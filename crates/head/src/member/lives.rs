//! Takes a lone node through a stay: from the operator's order, to its signature, and into the new
//! life's derived rounds.

use headwater_format::{HeadOnLedger, Header, Phase, RoundInputs};
use headwater_mutants::mutant;

use super::Member;
use super::keeper::Keeper;
use crate::intake::Mail;
use crate::message::FetchedRound;
use crate::notice::{CloseReason, Halt};
use crate::request::{Failure, Reply, StayOrder, Ticket};
use crate::staying::EarlierPages;

impl Member {
    fn is_lone(&self) -> bool {
        self.role.voter().is_some_and(|voter| voter.term.is_none())
    }

    /// It closes the head, under the rules of a close.
    pub(super) fn on_stay_order(&mut self, ticket: Ticket, order: StayOrder, least: Option<u64>) {
        let checked = match self.is_lone() {
            true => self.keeper.check_stay_order(&order).map_err(Failure::Amendment),
            false => Err(Failure::Group("a group cannot stay yet".into())),
        };
        let (keeper, voter) = (&mut self.keeper, self.role.voter());
        if let Err(failure) = checked.and_then(|()| keeper.check_close_order(least, false, voter)) {
            return keeper.out.reply(ticket, Reply::Failed(failure));
        }
        keeper.close(CloseReason::Operator);
        keeper.staying.on_order(order, &mut keeper.out);
        keeper.reads.accept(ticket, &keeper.out);
    }

    /// Whether the ledger has finally begun a later life with this member, which then stops.
    pub(super) fn has_next_life(&mut self) -> bool {
        let is_lone = self.is_lone();
        let Keeper { staying, ledger, identity, out, .. } = &mut self.keeper;
        let own = (identity.manifest.members[identity.me].keys.funds, &*identity.known.get());
        let is_found = ledger.view().is_some_and(|it| is_lone && staying.find_next(it, own, out));
        if is_found {
            self.keeper.halt(Halt::NextLife);
        }
        is_found
    }

    /// Runs the rounds that begin its life, once the state has reached the end of the life before.
    pub(super) fn derive_rounds(&mut self) {
        let Keeper { staying, executor, votes, identity, intake, life, links, out, .. } =
            &mut self.keeper;
        let Some(first) = staying.began().map(|it| it.first.clone()) else { return };
        let is_due = executor.is_idle() && votes.certificates().certified() < first.number();
        let Some(mut header) = executor.header().filter(|_| is_due).cloned() else { return };
        if votes.signing().own_header(first.number()) == Some(&first.header) {
            return votes.tally.adopt(first, life.is_closing(), links, out);
        }
        let (known, edition) = (identity.known.get(), first.header.edition());
        let (old, new) = (known.at(edition - 1), known.at(edition));
        if new.beginning().is_some_and(|it| it.after == header.reference()) {
            executor.state().inspect(|state| staying.note_paid_out(&state.read(), new, out));
            intake.post(Mail::PaidOut(staying.paid_out().to_vec()));
        } else if header.edition() != edition {
            return;
        }
        let derive = |number| {
            let inputs = RoundInputs::derived(number);
            header.begin_round(&inputs, 3);
            header.end_derived(old, new);
            let certificate = (header == first.header).then(|| first.clone());
            (FetchedRound { header: header.clone(), inputs, certificate }, Vec::new())
        };
        let rounds = (executor.executed() + 1..=first.number()).map(derive).collect();
        self.replay(rounds);
    }
}

impl Keeper {
    fn check_stay_order(&self, order: &StayOrder) -> Result<(), String> {
        let (known, best) = (self.identity.known.get(), self.votes.certificates().best());
        let view = self.ledger.view().ok_or("the member has yet to see the main ledger")?;
        let manifest = known.at(best.map_or(0, |it| it.header.edition()));
        if order.manifest != manifest.hash() || manifest.members != self.identity.manifest.members {
            return Err("the consent is for another manifest than the one in force".into());
        }
        order.stayers.check(manifest).map_err(|bad| bad.to_string())?;
        let me = self.identity.me;
        if !order.stayers.has(me) || !order.stayers.claim(manifest, me, order.consent).is_valid() {
            return Err(
                "this member's funds key has not consented to staying with these members".into()
            );
        }
        let fuel = self.duties.guard().stay_fuel(view, best.map(|it| &**it));
        match fuel.is_enough() || mutant("stay-without-fuel") {
            true => Ok(()),
            false => Err(format!(
                "the fuel key has {} coins, and the exit, its pages and a new reserve need {}",
                fuel.has, fuel.needs
            )),
        }
    }

    /// Call it before the guard runs.
    pub(super) fn follow_stay(&mut self) {
        self.staying.ask_for_restart(&mut self.out);
        let Some(view) = self.ledger.view() else { return };
        let order = self.staying.order(&self.out).cloned();
        let due = view.head.as_ref().zip(order).filter(|(on_ledger, order)| {
            // Until then, a process that knows of no close could still hold a later round.
            let is_final = |height| {
                height <= view.last_final.height || mutant("sign-before-the-close-is-final")
            };
            matches!(on_ledger.phase, Phase::Closed { height, .. } if is_final(height))
                && self.may_go_on_from(on_ledger, order)
        });
        let Self { staying, identity, links, duties, out, .. } = self;
        match due {
            Some((on_ledger, order)) => {
                let known = identity.known.get();
                staying.votes.sign(&order, on_ledger, &known, &identity.key);
                staying.votes.tell(links, out);
                let old = known.at(on_ledger.certificate.header.edition());
                staying.votes.gather(on_ledger, (old, identity.me), out);
            }
            None => staying.votes.withdraw(),
        }
        duties.guard_mut().set_stay(staying.votes.stay());
        if staying.began().is_some() && self.executor.is_loaded() {
            let life = staying.life();
            staying.pages.advance((view, life), identity, duties.guard_mut(), out);
        }
    }

    /// Otherwise the head could go on without ids that were saved, and pay them again.
    fn may_go_on_from(&self, on_ledger: &HeadOnLedger, order: &StayOrder) -> bool {
        let (last, seat) = (&on_ledger.certificate, &self.identity.manifest);
        let is_seated = self.identity.known.get().seating(last.header.edition()) == seat.edition();
        if order.manifest != last.header.manifest_hash()
            || !is_seated
            || self.life.halted().is_some()
        {
            return false;
        }
        let is_undone =
            self.votes.certificates().own(true).is_some_and(|it| it.outranks(Some(last)));
        // Whoever has signed this header once had heard them all. A link that drops takes nothing back.
        let has_heard = self.staying.votes.has_signed() || {
            let mut peers = self.identity.peers().filter(|it| order.stayers.has(*it));
            peers.all(|it| self.links.has_synced(it))
                && (!self.votes.tower().is_unheard() || mutant("stay-before-the-watchtower"))
        };
        has_heard
            && (!is_undone || mutant("stay-below-what-was-saved"))
            && self.has_state_of(&last.header)
    }

    fn has_state_of(&self, header: &Header) -> bool {
        self.executor.header() == Some(header)
            || self.votes.signing().own_header(header.number) == Some(header)
            || (self.executor.is_loaded() && self.votes.has_compared(header))
            || mutant("stay-without-the-state")
    }

    /// Whether its settings name a later life than its log, whose rounds must wait for the next start.
    pub(super) fn awaits_life(&self) -> bool {
        let known = self.identity.known.get();
        !known.is_of_first_life() && known.life() != self.staying.life()
    }

    /// The oldest header that the ledger may yet pay out by.
    pub(super) fn oldest_payable(&self) -> u64 {
        self.ledger.view().map_or(0, |view| EarlierPages::oldest_needed(view, self.staying.life()))
    }
}
