//! Takes a member through a stay: from the operator's order, to its signature, and into the new
//! life's derived rounds.
//!
//! In a group only the leader signs and derives. Each node learns of the next life from the ledger.

use std::sync::Arc;

use headwater_format::{
    Certificate, HeadOnLedger, HeadView, Header, Manifest, Phase, RUN_BEGINS_AT, RoundInputs,
};
use headwater_guard::Knowledge;
use headwater_mutants::mutant;
use headwater_store::{Payable, StandingClose};

use super::Member;
use super::keeper::Keeper;
use crate::config::Identity;
use crate::intake::Mail;
use crate::interface::Effect;
use crate::message::FetchedRound;
use crate::notice::{CloseReason, Halt};
use crate::request::{Failure, Reply, StayOrder, Ticket};
use crate::staying::EarlierPages;
use crate::sync::Leaver;

impl Member {
    /// It closes the head, under the rules of a close.
    pub(super) fn on_stay_order(&mut self, ticket: Ticket, order: StayOrder, least: Option<u64>) {
        let checked = match self.role.voter() {
            Some(_) => self.keeper.check_stay_order(&order).map_err(Failure::Amendment),
            None => Err(Failure::Group("the group has no leader".into())),
        };
        let (keeper, voter) = (&mut self.keeper, self.role.voter());
        if let Err(failure) = checked.and_then(|()| keeper.check_close_order(least, false, voter)) {
            return keeper.out.reply(ticket, Reply::Failed(failure));
        }
        keeper.close(CloseReason::Operator);
        keeper.staying.on_order(order, &mut keeper.out);
        keeper.reads.accept(ticket, &keeper.out);
    }

    /// For a view that shows its life closed.
    pub(super) fn on_closed_view(&mut self) {
        let Keeper { staying, ledger, identity, amending, out, .. } = &mut self.keeper;
        if let Some(fresh) = ledger.fresh_view(out).filter(|_| self.role.voter().is_some()) {
            staying.date_close(fresh, out);
        }
        let Some(view) = ledger.view() else { return };
        let own = (identity.manifest.members[identity.me].keys.funds, &*identity.known.get());
        if staying.find_next(view, own, out) {
            return self.keeper.halt(Halt::NextLife);
        }
        // A firm that was no member then may yet join a later life.
        let last = view.head.as_ref().map(|it| &it.certificate).filter(|it| {
            view.final_stays().next().is_some()
                && amending.is_member_under(&it.header)
                && !mutant("stay-closing-when-left-out")
        });
        if let Some(last) = last.filter(|_| ledger.final_certificate().is_none()).cloned() {
            out.exposure.is_left_out = true;
            ledger.on_settled(last.into(), out.now_us());
        }
        self.keeper.close(CloseReason::OnLedger);
    }

    /// Runs the rounds that begin its life, once the state has reached the end of the life before.
    pub(super) fn derive_rounds(&mut self) {
        let is_voter = self.role.voter().is_some();
        let Keeper { staying, executor, votes, identity, intake, life, links, out, .. } =
            &mut self.keeper;
        let is_due =
            |it: &&Arc<_>| is_voter && votes.certificates().certified() < Certificate::number(it);
        let Some(first) = staying.began().map(|it| &it.first).filter(is_due).cloned() else {
            return;
        };
        let Some(mut header) = executor.header().filter(|_| executor.is_idle()).cloned() else {
            return;
        };
        if votes.signing().own_header(first.number()) == Some(&first.header) {
            return votes.tally.adopt(first, life.is_closing(), links, out);
        }
        let (known, edition) = (identity.known.get(), first.header.edition());
        let (old, new) = (known.at(edition - 1), known.at(edition));
        if let Some(state) = executor.state().filter(|_| header.edition() < edition)
            && staying.note_paid_out(intake.promised(), &state.read(), &known, out)
        {
            intake.post(Mail::PaidOut(staying.paid_out().clone()));
        }
        let follows = new.beginning().is_some_and(|it| it.after == header.reference());
        if !follows && header.edition() != edition {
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
        self.staying.old_installs.require_none()?;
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
        self.obstacle_to_any_stay(view).map_or(Ok(()), |it| Err(it.to_string()))?;
        let fuel = self.duties.guard().stay_fuel(view, best.map(|it| &**it));
        match fuel.is_enough() || mutant("stay-without-fuel") {
            true => Ok(()),
            false => Err(format!(
                "the fuel key has {} coins, and the exit, its pages and a new reserve need {}: pay it {}",
                fuel.has,
                fuel.needs,
                // Its guard pays small fees meanwhile, also to split what it gets.
                (fuel.needs - fuel.has).saturating_add(manifest.terms.dispute_fee)
            )),
        }
    }

    /// An order that cannot lead to a stay must not end the head instead.
    fn obstacle_to_any_stay(&self, view: &HeadView) -> Option<&'static str> {
        let best = self.votes.certificates().best().map(|it| &it.header);
        let is_announced = self.identity.known.proven().edition() > best.map_or(0, Header::edition);
        let obstacles = [
            (self.ledger.final_certificate().is_some(), "the main ledger has paid this member out"),
            (
                view.final_stays().next().is_some(),
                "a stay is final, and this node is about to go on",
            ),
            (
                self.ledger.has_old_rules(&self.out) && !mutant("order-a-stay-under-old-rules"),
                "the main ledger must be upgraded first, as one before 0.10.0 takes no stay",
            ),
            (best.is_some_and(|it| it.last), "all members have agreed to end the head"),
            (
                is_announced && !self.life.is_closing() && !mutant("order-a-stay-while-announced"),
                "an amendment has been announced, and the main ledger takes no stay until that is in \
                 force: wait for it, or end the head with `headwater close`",
            ),
        ];
        obstacles.into_iter().find_map(|(applies, why)| applies.then_some(why))
    }

    /// Call it once the member has its seat, as it forgets whom it has heard when it takes that.
    pub(super) fn inherit_hearing(&mut self) {
        let Some(first) = self.staying.heard_before.take() else { return };
        let is_own = self.staying.began().is_some_and(|it| it.first.number() == first);
        if is_own && !mutant("a-stay-forgets-who-was-heard") {
            self.on_peers_heard();
        }
    }

    /// Call it before the member may vote. A backup from before a later order looks just like the
    /// log of a crash, so the peers get some time to show that the member has gone on.
    pub(super) fn obey_carried_close(&mut self) {
        if self.staying.close() != Some(StandingClose::Carried) || self.life.is_closing() {
            return;
        }
        let first = self.staying.began().map_or(0, |it| it.first.number());
        let is_void = self.votes.certificates().best_number() > first;
        let is_due = !is_void
            && (self.life.has_heard_peers()
                || (!mutant("a-carried-close-awaits-all")
                    && self.out.reached_or_wake(self.staying.doubts_until_us)));
        if is_due || mutant("obey-a-replaced-close") {
            self.close(CloseReason::Operator);
        }
    }

    /// Nobody has then signed anything in the next life with this member's key.
    fn has_heard_stayers(&self, next: &Manifest) -> bool {
        let stays = |it: &usize| next.members.contains(&self.identity.manifest.members[*it]);
        let mut stayers = self.identity.peers().filter(stays);
        self.life.has_heard_peers()
            || (!self.votes.tower().is_unheard() && stayers.all(|it| self.links.has_synced(it)))
            || mutant("hear-at-any-stay")
    }

    /// For a view of another life than its own.
    pub(super) fn guard_next_life(&mut self, view: &HeadView) {
        let Some(next) = self.staying.next() else { return };
        // The next process can tell whether a close still stands, so this one waits for that if it can.
        let is_stuck = (self.out.cannot_write() || self.life.is_fenced())
            && self.out.now_us() >= self.staying.doubts_until_us;
        let closes = self.staying.close().is_some_and(|it| it != StandingClose::Carried)
            && (is_stuck || mutant("close-before-the-restart"));
        let best = self.unchecked_kit.as_deref().unwrap_or(&next.first);
        let offers =
            self.duties.guard_mut().offers(view, &Knowledge::of_certificate(Some(best), closes));
        offers.into_iter().for_each(|it| self.out.push(Effect::Offer(it)));
    }

    /// Call it before the guard runs.
    pub(super) fn follow_stay(&mut self, is_voter: bool) {
        // A new process would pass for the later of the two that have its key.
        let may_restart = !self.life.is_fenced() || mutant("a-replaced-process-goes-on");
        if let Some(next) = self.staying.next().filter(|_| may_restart) {
            let has_heard = self.has_heard_stayers(&next.manifest());
            self.staying.ask_for_restart(has_heard, &mut self.out);
        }
        let order = self.staying.order(&self.out).cloned();
        self.staying.lists.tell(order.as_ref(), &self.links, &mut self.out);
        let Some(view) = self.ledger.view() else { return };
        let order = order.filter(|_| is_voter);
        let basis = order.as_ref().map(|it| self.basis_for(it, view));
        let Self { staying, identity, links, duties, out, .. } = self;
        staying.obstacle = basis.and_then(Result::err);
        match basis.and_then(Result::ok).zip(order) {
            Some((on_ledger, order)) => {
                let known = identity.known.get();
                staying.votes.sign(&order, on_ledger, &known, &identity.key);
                staying.votes.tell(links, out);
                let old = known.at(on_ledger.certificate.header.edition());
                staying.votes.gather(on_ledger, (old, identity.me), out);
                if !staying.votes.has_signed() {
                    staying.obstacle = Some("the main ledger would take no stay after its header");
                }
            }
            None => staying.votes.withdraw(),
        }
        duties.guard_mut().set_stay(staying.votes.stay());
        if staying.began().is_some() && self.executor.is_loaded() {
            let life = staying.life();
            staying.pages.advance((view, life), identity, duties.guard_mut(), out);
        }
    }

    /// What it may go on from, or why it may not. The head must not go on without ids that were
    /// saved, and pay them again.
    fn basis_for<'a>(
        &self,
        order: &StayOrder,
        view: &'a HeadView,
    ) -> Result<&'a HeadOnLedger, &'static str> {
        let require = |is_so: bool, why| if is_so { Ok(()) } else { Err(why) };
        let Some(on_ledger @ &HeadOnLedger { phase: Phase::Closed { blocks_left, .. }, .. }) =
            view.head.as_ref()
        else {
            return Err("the main ledger has no close");
        };
        let (last, seat) = (&on_ledger.certificate, &self.identity.manifest);
        let is_undone =
            self.votes.certificates().own(true).is_some_and(|it| it.outranks(Some(last)));
        require(
            !is_undone || mutant("stay-below-what-was-saved"),
            "the main ledger has an older snapshot than this member",
        )?;
        let is_seated = self.identity.known.get().seating(last.header.edition()) == seat.edition();
        require(
            order.manifest == last.header.manifest_hash() && is_seated,
            "the main ledger's snapshot is under another manifest than the order",
        )?;
        require(self.life.halted().is_none(), "it has stopped signing")?;
        // Whoever has signed this header once had heard them all. A link that drops takes nothing back.
        if !self.staying.votes.has_signed() {
            let mut peers = self.identity.peers().filter(|it| order.stayers.has(*it));
            require(peers.all(|it| self.links.has_synced(it)), "it has not heard every stayer")?;
            require(
                !self.votes.tower().is_unheard() || mutant("stay-before-the-watchtower"),
                "it has not heard its watchtower",
            )?;
        }
        require(
            self.has_state_of(&last.header),
            "it lacks the state of the main ledger's snapshot",
        )?;
        // The close is final by then, so no process can still hold a later round. And a close that
        // is ordered afterwards waits for few blocks besides the next life's window.
        require(
            blocks_left <= RUN_BEGINS_AT || mutant("sign-a-stay-early"),
            "the window has over 26 blocks left",
        )?;
        Ok(on_ledger)
    }

    fn has_state_of(&self, header: &Header) -> bool {
        self.executor.header() == Some(header)
            || self.votes.signing().own_header(header.number) == Some(header)
            || (self.executor.is_loaded() && self.votes.has_compared(header))
            || mutant("stay-without-the-state")
    }

    /// Its links are to a life that has ended, so it can only call the others for what it lacks.
    pub(super) fn stayers_to_ask(&self) -> Option<Vec<Leaver>> {
        let Identity { manifest, key, .. } = &*self.identity;
        let stayer = |place| Leaver { manifest: manifest.clone(), place, own_key: key.clone() };
        let asks = self.out.exposure.is_left_out && !mutant("the-left-out-ask-nobody");
        let later = self.ledger.view().filter(|_| asks)?.later_life()?;
        let has_stayed = |it: &usize| later.members.contains(&manifest.members[*it]);
        Some(self.identity.peers().filter(has_stayed).map(stayer).collect())
    }

    /// Whether its settings name a later life than its log, whose rounds must wait for the next start.
    pub(super) fn awaits_life(&self) -> bool {
        self.staying.is_behind(&self.identity.known.get())
    }

    /// The oldest header that the ledger may yet pay out by.
    pub(super) fn oldest_payable(&mut self) -> Payable {
        let Some(view) = self.ledger.view() else { return Payable::default() };
        let of_this_life = self.upkeep.final_header.follow(view);
        EarlierPages::oldest_needed(view, self.staying.life())
            .map_or(of_this_life, |it| Payable { number: it.number.min(of_this_life.number), ..it })
    }
}
