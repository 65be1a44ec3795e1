//! Members tell each other whether they can vote, whom they wait for, and when they will close.
//!
//! Invariant: a member tells only what it has seen itself, so no report keeps another alive. What
//! it hears is shown to its operator, and starts no close.

use headwater_api::Standing;

use crate::config::LinkId;
use crate::links::Links;
use crate::message::{Message, Offence};
use crate::outbox::Outbox;

pub(crate) struct Standings {
    own: Option<Standing>,
    /// By member: the link that has carried `own`, and what came on which link.
    told_on: Vec<Option<LinkId>>,
    heard: Vec<Option<(LinkId, Standing)>>,
}

impl Standings {
    pub fn new(members: usize) -> Self {
        Self { own: None, told_on: vec![None; members], heard: vec![None; members] }
    }

    /// None unless the peer has told it on its present link.
    pub fn of(&self, peer: usize, links: &Links) -> Option<&Standing> {
        let (link, standing) = self.heard[peer].as_ref()?;
        (links.link_to(peer) == Some(*link)).then_some(standing)
    }

    pub fn on_heard(
        &mut self,
        peer: usize,
        link: LinkId,
        standing: Standing,
    ) -> Result<(), Offence> {
        let members = self.heard.len();
        if standing.owed.len() > members || standing.owed.iter().any(|it| it.member >= members) {
            return Err("it waits for members that do not exist");
        }
        self.heard[peer] = Some((link, standing));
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
