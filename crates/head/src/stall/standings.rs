//! Members tell each other whether they can vote, whom they wait for, and when they will close.
//!
//! Invariant: a member tells only what it has seen itself, so no report keeps another alive. What
//! it hears is shown to its operator, and starts no close.

use headwater_api::{CloseReason, Debt, Owed, Standing};
use headwater_mutants::mutant;

use crate::config::LinkId;
use crate::links::Links;
use crate::message::{Message, Offence};
use crate::outbox::Outbox;

/// On a peer's newest link.
#[derive(Clone, Default)]
struct Heard {
    standing: Option<Standing>,
    /// The first round that this member has sealed since. Saving it shows that the peer can vote.
    trial: Option<u64>,
}

pub(crate) struct Standings {
    own: Option<Standing>,
    /// By member: the link that has carried `own`, and what came.
    told_on: Vec<Option<LinkId>>,
    heard: Vec<Heard>,
}

impl Standings {
    pub fn new(members: usize) -> Self {
        Self { own: None, told_on: vec![None; members], heard: vec![Heard::default(); members] }
    }

    /// None unless the peer has told it on its present link.
    pub fn of(&self, peer: usize, links: &Links) -> Option<&Standing> {
        self.heard[peer].standing.as_ref().filter(|_| links.is_linked(peer))
    }

    /// Whether `peer` would hold up a new round, by its own word or for want of it. What it says
    /// about another member counts only if that one says the same.
    pub fn would_stall(&self, peer: usize, saved: u64, links: &Links) -> bool {
        let lacks_link = |member, to| {
            let debt = Debt { member: to, what: Owed::Greeting };
            self.of(member, links).is_some_and(|it| it.owed.contains(&debt))
        };
        let is_cut = |other| lacks_link(peer, other) && lacks_link(other, peer);
        let is_refuted = self.heard[peer].trial.is_some_and(|trial| trial <= saved);
        let said = self.of(peer, links);
        !links.is_linked(peer)
            || (mutant("believe-reports") && !said.is_some_and(Standing::is_well))
            || (!is_refuted
                && (!said.is_some_and(|it| it.can_vote) || (0..self.heard.len()).any(is_cut)))
    }

    /// What the peer last said of that, also on a link that has since ended.
    pub fn closed_because(&self, peer: usize) -> Option<CloseReason> {
        self.heard[peer].standing.as_ref()?.closed_because
    }

    pub fn on_new_link(&mut self, peer: usize) {
        self.heard[peer] = Heard::default();
    }

    pub fn on_sealed(&mut self, round: u64) {
        self.heard.iter_mut().for_each(|heard| _ = heard.trial.get_or_insert(round));
    }

    pub fn on_heard(&mut self, peer: usize, standing: Standing) -> Result<(), Offence> {
        let members = self.heard.len();
        if standing.owed.len() > members || standing.owed.iter().any(|it| it.member >= members) {
            return Err("it waits for members that do not exist");
        }
        self.heard[peer] = Heard { standing: Some(standing), trial: None };
        Ok(())
    }

    /// Tells each peer that has yet to hear it.
    pub fn tell(&mut self, standing: Standing, links: &Links, out: &mut Outbox) {
        if self.own.as_ref() != Some(&standing) {
            self.told_on.fill(None);
        }
        let message = Message::Standing(self.own.insert(standing).clone());
        let is_news = |peer: usize| {
            std::mem::replace(&mut self.told_on[peer], links.link_to(peer)) != links.link_to(peer)
        };
        links.broadcast_where(message, is_news, out);
    }
}
