//! Takes a member from one manifest to the next.
//!
//! Its best certificate alone says under which manifest it links and votes, so a restart or a lost
//! disk at any step needs no rule of its own. If the members and their keys stay, only the terms
//! change. Otherwise it drops its links, takes its new place, and recovers as after a start, with its
//! state and its clients' transfers kept.

use std::sync::Arc;

use headwater_api::Approval;
use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_format::{Certificate, Changing};
use headwater_mutants::mutant;

use super::keeper::Keeper;
use super::voter::Voter;
use super::{Member, Role};
use crate::config::NodeKeys;
use crate::intake::Mail;
use crate::interface::Effect;
use crate::message::Message;
use crate::notice::{Halt, Notice};
use crate::request::{Failure, Reply, Ticket};
use crate::stall::OwedProposals;
use crate::sync::Leaver;

impl Member {
    /// With no amendment, this costs a poll a few comparisons.
    pub(super) fn follow_amendments(&mut self) {
        self.follow_manifest();
        self.keeper.follow_fuel_key();
        let Keeper { amending, executor, intake, ledger, life, out, .. } = &mut self.keeper;
        if let Some(state) = executor.state().filter(|_| intake.is_lane_clear_of_joiners()) {
            amending.check_joiners_again(ledger.tip(), state, intake.promised());
        }
        if let Some(header) = executor.header().filter(|it| amending.is_leaving(it))
            && let Some(view) = ledger.fresh_view(out)
            && life.may_vote()
        {
            amending.prepare_to_leave(header, view, intake.open_transfers());
        }
    }

    fn follow_manifest(&mut self) {
        let keeper = &mut self.keeper;
        keeper.watch_exposure();
        let edition = keeper.votes.certificates().best().map_or(0, |it| it.header.edition_after());
        let best = keeper.votes.certificates().best().filter(|_| !keeper.life.is_settled());
        if !std::mem::take(&mut keeper.amending.has_news) && edition == keeper.edition {
            return;
        }
        if let Some(best) = best {
            keeper.identity.known.update(|it| it.on_certified(&best.header));
        }
        let known = keeper.identity.known.get();
        let turns_to = best.and_then(|it| it.header.turns_to());
        let lacks_next = turns_to.is_some_and(|next| known.with_hash(next).is_none());
        if let Role::Voter(_) = self.role {
            keeper.amending.log(&mut keeper.out);
        }
        keeper.duties.guard_mut().expect(keeper.amending.coming().cloned());
        if !keeper.amending.is_approved() {
            keeper.duties.guard_mut().take_back();
        }
        keeper.edition = edition;
        keeper.intake.expect_joiners(keeper.amending.joiners(edition));
        if known.edition() == 0 {
            return;
        }
        keeper.executor.learn_manifest();
        if keeper.votes.tower().is_unheard() {
            // Its last reply may have been under this manifest, and so of no use yet.
            keeper.out.push(Effect::ToTower(Arc::default()));
        }
        keeper.out.push(Effect::Manifest { known: known.clone(), edition });
        keeper.countdown.set_limit(known.at(edition).terms.stall_limit_blocks);
        let seating = known.seating(edition);
        if seating <= keeper.identity.manifest.edition() || lacks_next {
            return;
        }
        match keeper.amending.keys_under(known.at(seating)).cloned() {
            Some(keys) => self.reseat(seating, keys),
            None if keeper.amending.place_under(known.at(seating)).is_none() => {
                keeper.halt(Halt::Left)
            }
            None => keeper.halt(Halt::LacksKeys),
        }
    }

    fn reseat(&mut self, edition: u32, keys: NodeKeys) {
        let keeper = &mut self.keeper;
        if let Some(best) = keeper.votes.certificates().best().cloned() {
            // A peer that lacks it would otherwise have to wait until the ledger shows it.
            let message = Message::Certificates(vec![best]);
            keeper.links.broadcast(message, &mut keeper.out);
        }
        let has_heard_all = keeper.life.has_heard_peers() && keeper.has_seen_turn_coming();
        keeper.life.set_heard_peers(has_heard_all);
        keeper.duties.reseat(keys.clone());
        let identity = Arc::new(keeper.identity.under(edition, keys.head.clone()));
        let (manifest, incarnation) = (identity.manifest.clone(), identity.incarnation);
        keeper.out.push(Effect::Reseated { manifest, head_key: Box::new(keys.head), incarnation });
        self.start_afresh();
        let keeper = &mut self.keeper;
        if let Role::Voter(voter) = &mut self.role {
            **voter = Voter::new(&identity, voter.term.take());
        }
        keeper.out.outdate_places();
        keeper.serving.joiners = Default::default();
        keeper.links.reseat(identity.clone(), has_heard_all);
        keeper.votes.reseat(identity.clone());
        keeper.reads.reseat(identity.clone());
        keeper.retirements.reseat(identity.clone());
        keeper.filling.reseat(identity.clone());
        keeper.intake.post(Mail::Reseated { me: identity.me });
        (keeper.proposals, keeper.paths) = (OwedProposals::default(), 0);
        keeper.life.on_reseated(&mut keeper.out);
        keeper.out.notify(Notice::Reseated { edition, member: identity.me });
        keeper.identity = identity;
        keeper.follow_ledger();
    }

    /// With no `approval`, takes the last one back.
    pub(super) fn on_approval(&mut self, ticket: Ticket, approval: Option<Box<Approval>>) {
        match self.take_approval(approval) {
            Ok(()) => {
                self.follow_amendments();
                self.keeper.ordered_at = self.keeper.out.appended();
                self.keeper.reads.accept(ticket, &self.keeper.out);
            }
            Err(why) => self.keeper.out.reply(ticket, Reply::Failed(Failure::Amendment(why))),
        }
    }

    fn take_approval(&mut self, approval: Option<Box<Approval>>) -> Result<(), String> {
        let Keeper { amending, executor, intake, ledger, life, out, .. } = &mut self.keeper;
        self.role.voter().ok_or("the group has no leader")?;
        let header = executor.header().ok_or("the member is starting: try again shortly")?;
        let Some(approval) = approval else { return amending.take_back(header) };
        if !life.may_vote() || header.last {
            return Err("the member is not saving, and `headwater status` says why".into());
        }
        executor
            .state()
            .map_or(Ok(()), |state| amending.check_joiners(&approval, state, intake.promised()))?;
        amending.check_departure(
            &approval,
            ledger.fresh_view(out),
            intake.promised().has_pending(),
        )?;
        amending.approve(*approval, header)?;
        ledger.view().into_iter().for_each(|view| amending.on_view(view));
        Ok(())
    }
}

impl Keeper {
    pub(super) fn watch_exposure(&mut self) {
        let best = self.votes.certificates().best().filter(|_| !self.life.is_settled());
        let header = best.map(|it| &it.header);
        self.amending.watch_exposure(header, &self.identity.manifest, &mut self.out);
        let has_given_up = self.ledger.give_up_at_us().is_some_and(|it| it <= self.out.now_us());
        let held = self.out.exposure.take_held(self.life.has_left() || has_given_up);
        self.out.answer(held);
    }

    /// Whether the peers that it has heard were still the members then. If the ledger had the
    /// manifest at this process's start, it may be running the turn a second time, from a backup, and
    /// the later members may have saved anything.
    fn has_seen_turn_coming(&self) -> bool {
        let (known, seat) = (self.identity.known.get(), self.identity.manifest.edition());
        let next_seat = (seat..=known.edition()).find(|&it| known.seating(it) > seat);
        let has_seen = next_seat.is_some_and(|it| self.amending.began_before(it));
        (has_seen || mutant("hear-former-members")) && !mutant("hear-anew-at-each-turn")
    }

    fn follow_fuel_key(&mut self) {
        let best = self.votes.certificates().best();
        if best.is_some_and(|best| self.duties.change_fuel_key_if_due(best, &self.ledger)) {
            self.follow_ledger();
        }
    }

    /// For what may be concluded only from a view that is known to be recent. A follower misses the
    /// events that its leader's rounds have taken in, and so could not tell when a deposit has ended.
    pub(super) fn on_fresh_view(&mut self, is_voter: bool) {
        let Some(view) = self.ledger.fresh_view(&self.out) else { return };
        self.amending.on_fresh_view(view, is_voter, &mut self.out);
        if is_voter {
            let best = self.votes.certificates().best().map(|best| &best.header);
            self.amending.watch_deposits(best, view, self.ledger.events(), &mut self.out);
        }
    }

    /// Whether it has the manifest of its best certificate, and of the round after that.
    pub(super) fn knows_its_manifest(&self) -> bool {
        (self.edition == 0 || self.edition <= self.identity.known.get().edition())
            && !self.awaits_life()
    }

    /// The turn comes a fixed time after the announcement, so that is what waits for joiners.
    pub(super) fn bring_in_joiners(&mut self) {
        let Self { amending, duties, executor, identity, links, out, serving, votes, .. } = self;
        let Some(best) = votes.certificates().best() else { return };
        let (Some(next), joiners) = (best.header.next(), &mut serving.joiners) else { return };
        if best.header.edition() < identity.manifest.edition() {
            if executor.is_loaded() && best.number() < executor.executed() + MAX_OPEN_ROUNDS {
                joiners.say_level(links, out);
            }
            return;
        }
        let find = || {
            let known = identity.known.get();
            let found =
                amending.coming().into_iter().chain([&*known]).find(|it| it.hash() == next)?;
            Some(found.alone().after(&known.through(best.header.edition())))
        };
        joiners.expect(next, find, out);
        joiners.show(best, out);
        duties.guard_mut().await_joiners(joiners.is_any_behind());
    }

    /// None unless it has taken its new seat, and the new members have yet to sign.
    pub(super) fn leavers_to_ask(&self) -> Option<Vec<Leaver>> {
        let (edition, seat) =
            (self.votes.certificates().best()?.header.edition(), &self.identity.manifest);
        if edition >= seat.edition() || mutant("ask-no-leaver") {
            return None;
        }
        let manifest = Arc::new(seat.through(seat.seating(edition)));
        let own_key = &self.amending.keys_under(&manifest)?.head;
        let has_left =
            |&it: &usize| seat.member_funded_by(&manifest.members[it].keys.funds).is_none();
        let leaver = |place| Leaver { manifest: manifest.clone(), place, own_key: own_key.clone() };
        Some((0..manifest.members.len()).filter(has_left).map(leaver).collect())
    }

    /// A joiner that has yet to sign anything. It lacks rounds, and has lost none.
    pub(super) fn is_newcomer(&self) -> bool {
        let (seat, best) = (self.identity.manifest.edition(), self.votes.certificates().best());
        let before = self.identity.manifest.at(seat.saturating_sub(1));
        self.amending.began_before(seat)
            && self.amending.place_under(before).is_none()
            && best.is_none_or(|it| it.header.edition() < seat)
    }

    /// Keys that have left the head could show one with an empty disk a chain of their own.
    pub(super) fn may_link(&self) -> bool {
        let has_had_other_keys =
            self.identity.manifest.edition() > 0 || self.amending.keys().len() > 1;
        !has_had_other_keys
            || self.votes.certificates().best().is_some()
            || self.ledger.view().is_some()
    }

    /// Whether a message has a certificate that it cannot check yet. That is no fault of the sender's.
    pub(super) fn lacks_manifest_for(&self, message: &Message) -> bool {
        let certificate = match message {
            Message::Certificates(all) => all.last(),
            Message::Parcel { best, .. } => best.as_ref(),
            _ => None,
        };
        self.cannot_check(certificate)
    }

    pub(super) fn cannot_check(&self, certificate: Option<&Arc<Certificate>>) -> bool {
        let known = &self.identity.known;
        certificate.is_some_and(|it| {
            let is_unknown = || known.get().with_hash(it.header.manifest_hash()).is_none();
            // A firm that was left out may show one in good faith.
            let is_undone = || {
                known.get().has_undone(it.header.edition(), || it.header.reference())
                    && !mutant("blame-for-undone-certificates")
            };
            match it.header.edition() > known.proven().edition() {
                true => is_unknown() || self.awaits_life(),
                false => is_undone() && self.awaits_life(),
            }
        })
    }

    /// Whether `round` is one that its present links and manifests allow.
    pub(super) fn is_seated_for(&self, round: u64) -> bool {
        let Some(header) = self.executor.header() else { return false };
        let seat = self.identity.manifest.edition();
        match header.changing() {
            Some(Changing::Turning { round: first, next: hash }) if round >= first => {
                let (known, next) = (self.identity.known.get(), header.edition() + 1);
                let is_sound = |state| self.amending.may_build_on(header, state);
                known.with_hash(hash).is_some()
                    && known.seating(next) == seat
                    && (header.turns_to().is_none() || self.executor.state().is_some_and(is_sound))
            }
            _ => header.edition() >= seat,
        }
    }
}
