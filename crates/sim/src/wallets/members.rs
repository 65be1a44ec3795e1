//! Which lies a wallet is told. Its first member may lie, and its second is honest.

use std::sync::Arc;

use headwater_book::*;
use headwater_format::{Answer, Invalid, Refusal as Refused, Rejection, TransferId};
use headwater_inquiry::archives::Pager;
use headwater_inquiry::listings::Group;
use headwater_inquiry::{self as inquiry, Members, Proofs, Round, Settlement};

use super::scene::{Scene, View, at_once};
use super::world::{SECOND_US, World, owner};
use crate::Verdict;

/// The shell keeps a member this long while no payment ends.
const TURN_US: u64 = 10 * SECOND_US;
/// A liar hides a round with so many of the transfers that were last signed.
const MOST_HIDDEN: usize = 4;

impl World {
    /// Whether it does so this time.
    pub fn lies_to(&mut self, wallet: usize) -> bool {
        let lies = self.wallets[wallet].is_lied_to && self.dice.percent(50);
        self.wallets[wallet].has_heard_lies |= lies;
        lies
    }

    /// The shell takes its members in turn, and passes one that takes no transfers.
    pub fn leave_member(&mut self, index: usize) {
        let wallet = &mut self.wallets[index];
        wallet.turn = usize::from(wallet.turn == 0 && !wallet.is_second_deaf);
        wallet.turn_until_us = self.agenda.now_us() + TURN_US;
        self.reconnect(index);
    }

    fn views(&mut self, wallet: usize, lies: bool) -> [View; 2] {
        let last = self.stop_of(wallet).map(|it| it.1);
        let (wallet, saved) = (&self.wallets[wallet], last.unwrap_or(self.head.saved()));
        let saved = wallet.shown_through.unwrap_or(saved);
        let pads =
            !wallet.padding.is_empty() || !wallet.false_offers.is_empty() || wallet.is_denied_money;
        let is_own = self.has_own_member && !wallet.is_lied_to && !pads;
        let mut views = [is_own, false].map(|is_own| View::honest(&self.head, is_own));
        for view in &mut views {
            (view.newest, view.gone_through) = (saved, view.gone_through.min(saved));
        }
        views[wallet.padder].padding = wallet.padding.clone();
        views[wallet.padder].false_offers = wallet.false_offers.clone();
        (views[0].lies, views[0].lists_nothing) = (lies, wallet.is_denied_money);
        if lies && self.dice.percent(70) {
            views[0].newest = saved + 1 - self.dice.up_to(saved + 1);
        } else if lies && last.is_none() && self.dice.percent(50) {
            views[0].hidden = self.hidden_round();
        }
        views
    }

    fn hidden_round(&self) -> Option<Arc<Round>> {
        let last = &self.hoard[self.hoard.len().saturating_sub(MOST_HIDDEN)..];
        let unsaved = last.iter().filter(|it| !self.head.saved_in.contains_key(&it.id()));
        self.head.links_from.map(|_| self.head.rival_round(unsaved.cloned().collect()))
    }

    fn scene(&mut self, wallet: usize, views: [View; 2]) -> Scene<'_> {
        let (stop, wallet) = (self.stop_of(wallet).map(|it| it.1), &self.wallets[wallet]);
        Scene {
            stop,
            last_head: self.last_head.as_ref().map(|it| &it.0),
            turn: wallet.turn,
            // A command is given the ledger only once it needs that.
            has_ledger: !wallet.is_command || self.head.settled.is_some(),
            is_confirmed: !(wallet.is_lied_to && self.has_own_member),
            is_ledger_down: self.is_ledger_down,
            ..Scene::new(&self.head, &mut self.dice, &wallet.known, views)
        }
    }

    pub fn status_for(&mut self, wallet: usize) -> HeadStatus {
        if self.wallets[wallet].turn > 0
            && self.agenda.now_us() >= self.wallets[wallet].turn_until_us
        {
            self.leave_member(wallet);
        }
        let (lies, height) =
            (self.wallets[wallet].turn == 0 && self.lies_to(wallet), self.head.height);
        let height = if lies { self.dice.within(0..=2 * height + 50) } else { height };
        let is_said_settled = self.head.settled.is_some() ^ (lies && self.dice.percent(25));
        let (mut needs_ledger, stop) = (false, self.follow_stays(wallet));
        if is_said_settled && stop.is_none() && self.wallets[wallet].known.settled.get().is_none() {
            let views = self.views(wallet, lies);
            let scene = &self.scene(wallet, views);
            let (head, member) = (scene.head, scene.member(scene.turn));
            let truth = |_| Settlement { header: head.header().clone(), time_ms: head.settled_ms };
            let on_ledger =
                scene.has_ledger.then(|| std::future::ready(Ok(head.settled.map(truth))));
            let shown = at_once(inquiry::settlement(on_ledger, member.newest_header()))
                .expect("it answers");
            needs_ledger = shown.is_none() && !scene.has_ledger;
            scene.known.settled.set(shown.map(|it| (it.header.number, it.time_ms)));
        }
        self.wallets[wallet].needs_ledger = needs_ledger;
        let (settled, settled_ms) = self.wallets[wallet].known.settled.get().unzip();
        let (links_from, is_saving) = (self.head.links_from, !self.is_stalled());
        HeadStatus {
            settled,
            settled_ms: settled_ms.flatten(),
            needs_ledger,
            stop,
            links_from,
            is_saving,
            height,
        }
    }

    /// None if it takes the transfer after all.
    pub fn false_answer(&mut self, wallet: usize, id: TransferId) -> Option<Answer> {
        let invalid = [
            Invalid::InputMissing,
            Invalid::UnpaidListFull,
            Invalid::TooManyEntries,
            Invalid::BadWitness,
        ];
        let invalid = self.dice.one_of(&invalid);
        let answers = [
            Answer::Pending,
            Answer::Forgotten,
            Answer::Refused(Refused::Busy),
            Answer::Refused(Refused::Invalid(invalid)),
            Answer::Rejected(Rejection::Expired),
            Answer::Rejected(Rejection::Settled),
            Answer::Rejected(Rejection::Spent { by: TransferId([1; 32]) }),
        ];
        let answer = self.dice.percent(50).then(|| self.dice.one_of(&answers))?;
        // It says that only if it does not get away with `saved`.
        let (snapshot, mut views) =
            (self.head.saved() + self.dice.within(0..=1), self.views(wallet, true));
        views[0].hidden = self.hidden_round();
        let scene = &self.scene(wallet, views);
        let is_believed =
            at_once(inquiry::confirm(&scene.member(0), [(snapshot, id)].into())).is_ok();
        let believed = is_believed.then_some(snapshot).or_else(|| self.head.forge_proof(id));
        Some(believed.map_or(answer, |snapshot| Answer::Saved { snapshot }))
    }

    /// None if no member gives one that counts, and the shell must ask again.
    pub fn answer(&mut self, wallet: usize, question: &Question) -> Verdict<Option<Event>> {
        let answer = match *question {
            Question::Links { book: of, .. } | Question::Spends { of, .. }
                if of.head != self.head.id =>
            {
                Some(self.read_archive(of, question))
            }
            Question::Record(bell)
                if self.wallets[wallet].hears_no_bell && bell.account == Some(owner()) =>
            {
                Some(Event::Record(bell, self.head.proven(bell, 0)))
            }
            _ => self.ask_members(wallet, question)?,
        };
        answer.iter().for_each(|it| self.note_denial(wallet, question, it));
        Ok(answer)
    }

    fn ask_members(&mut self, wallet: usize, question: &Question) -> Verdict<Option<Event>> {
        let lies = self.lies_to(wallet);
        let mut views = self.views(wallet, lies);
        match question {
            Question::Offers { offers, .. } if lies && self.dice.percent(50) => {
                views[0].false_offers = offers.clone()
            }
            Question::Links { .. } if lies && self.dice.percent(20) => {
                views[0].gone_through =
                    self.dice.within(0..=views[0].newest).max(self.head.gone_through);
                match self.feigns_gaps {
                    true => views[1] = views[0].clone(),
                    false => views[1].is_silent = self.dice.percent(50),
                }
            }
            _ => {}
        }
        let has_all = views[1].gone_through == 0;
        let scene = &self.scene(wallet, views);
        let in_group = Group::of(question).and_then(|it| at_once(it.ask(&scene)).ok()?.0.pop());
        let answer = in_group.or_else(|| at_once(inquiry::answer(&scene, question)).ok());
        let has_gap = matches!(&answer, Some(Event::Links(page)) if page.gone_until_ms.is_some());
        require!(W3, !(has_gap && has_all), "history counts as gone, and a member has it");
        Ok(answer)
    }

    fn read_archive(&mut self, of: Scope, question: &Question) -> Event {
        let is_there = |head: &super::head::Head| {
            head.id == of.head && head.gone_through < head.saved().max(1)
        };
        let Some((head, true)) = self.last_head.as_ref().filter(|it| is_there(&it.0)) else {
            return Event::Unreadable;
        };
        self.paths.reach("wallet: an archive is read");
        let count = self.dice.up_to(50) as usize;
        let rounds = |first: u64| {
            let kept = &head.rounds[first.max(head.gone_through + 1).min(head.saved()) as usize..];
            Ok(kept.iter().take(count).map(|it| it.applied.clone()).collect())
        };
        Pager { settled: head.saved(), rounds }.answer(question).expect("it can be read")
    }
}
