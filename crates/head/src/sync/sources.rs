//! Whom a member can fetch from, and whose turn it is. Catching up and filling in history both
//! choose this way.

use std::collections::BTreeSet;

use super::{Leaver, call_link};
use crate::config::{Identity, LinkId};
use crate::interface::Effect;
use crate::links::Links;
use crate::message::{Fetch, Message};
use crate::outbox::Outbox;
use crate::timing::SLOW_REPLY_US;

/// Another node of this member's group.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Mate {
    pub link: Option<LinkId>,
    /// It is asked only once those of a lower rank have been passed over. A leader's peers have
    /// rank 0, and a follower's come last.
    pub rank: u8,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Source {
    Peer(usize),
    Mate(usize),
    Leaver(usize),
}

impl Source {
    /// Who answers for what it sends.
    pub(super) fn member(self, identity: &Identity) -> usize {
        match self {
            Self::Peer(peer) => peer,
            Self::Mate(_) | Self::Leaver(_) => identity.me,
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Candidates<'a> {
    pub identity: &'a Identity,
    /// None at a follower, which has no links to peers.
    pub links: Option<&'a Links>,
    /// By bit: the peers that a follower's node could call. None if it is to ask only its mates.
    pub paths: Option<u16>,
    pub mates: &'a [Mate],
    pub leavers: &'a [Leaver],
}

impl Candidates<'_> {
    /// Rising, and with or without a link.
    pub(super) fn all(self) -> impl Iterator<Item = Source> {
        let has_peers = self.links.is_some() || self.paths.is_some();
        let peers = self.identity.peers().filter(move |_| has_peers);
        let mates = (0..self.mates.len()).map(Source::Mate);
        peers.map(Source::Peer).chain(mates).chain((0..self.leavers.len()).map(Source::Leaver))
    }

    pub(super) fn link_to(self, source: Source) -> Option<LinkId> {
        match source {
            Source::Peer(peer) if let Some(links) = self.links => links.link_to(peer),
            Source::Peer(peer) => (self.paths? >> peer & 1 == 1).then(|| call_link(peer)),
            Source::Mate(mate) => self.mates.get(mate)?.link,
            Source::Leaver(leaver) => self.leavers.get(leaver).map(Leaver::link),
        }
    }

    /// A follower has no lasting link to a peer.
    pub(super) fn is_called(self, source: Source) -> bool {
        matches!(source, Source::Peer(_)) && self.links.is_none()
    }

    fn rank(self, source: Source) -> u8 {
        match source {
            Source::Peer(_) if self.links.is_some() => 0,
            Source::Peer(_) | Source::Leaver(_) => u8::MAX,
            Source::Mate(mate) => self.mates[mate].rank,
        }
    }

    /// None if `source` has no link.
    pub(super) fn ask(self, source: Source, fetch: Fetch, out: &mut Outbox) -> Option<Asked> {
        let link = self.link_to(source)?;
        out.push(match source {
            Source::Leaver(leaver) => {
                Effect::AskLeaver { leaver: Box::new(self.leavers[leaver].clone()), fetch }
            }
            _ => Effect::Send { links: vec![link], message: Message::Fetch(fetch) },
        });
        Some(Asked { source, link, fetch, at_us: out.now_us() })
    }
}

/// A request whose reply has yet to come.
#[derive(Clone, Copy)]
pub(super) struct Asked {
    pub source: Source,
    pub link: LinkId,
    fetch: Fetch,
    pub at_us: u64,
}

impl Asked {
    pub fn is_answered_by(&self, link: LinkId, fetch: Fetch) -> bool {
        (self.link, self.fetch) == (link, fetch)
    }

    pub fn is_for(&self, source: Source, fetch: Fetch) -> bool {
        (self.source, self.fetch) == (source, fetch)
    }

    pub fn renewed(self, at_us: u64) -> Self {
        Self { at_us, ..self }
    }

    pub fn is_lost(&self, candidates: Candidates) -> bool {
        candidates.link_to(self.source) != Some(self.link)
    }

    pub fn is_slow(&self, out: &Outbox) -> bool {
        out.now_us() > self.at_us + SLOW_REPLY_US
    }
}

/// Sources take turns, but one that has been passed over gets none until it is forgiven.
pub(super) struct Chooser {
    current: Source,
    passed_over: BTreeSet<Source>,
}

impl Chooser {
    /// Each member starts with the one after itself.
    pub fn new(identity: &Identity) -> Self {
        Self { current: Source::Peer(identity.me), passed_over: BTreeSet::new() }
    }

    /// The one that was chosen last.
    pub fn current(&self) -> Source {
        self.current
    }

    /// Gives the turn to the next source that has a link, and that `may_ask` allows.
    pub fn choose(
        &mut self,
        candidates: Candidates,
        may_ask: impl Fn(Source) -> bool,
    ) -> Option<Source> {
        let willing = candidates.all().filter(|&it| {
            !self.passed_over.contains(&it) && candidates.link_to(it).is_some() && may_ask(it)
        });
        self.current = willing.min_by_key(|&it| (candidates.rank(it), it <= self.current, it))?;
        Some(self.current)
    }

    pub fn give_turn(&mut self, source: Source) {
        self.current = source;
    }

    pub fn pass_over(&mut self) {
        self.passed_over.insert(self.current);
    }

    pub fn forgive(&mut self, source: Source) {
        self.passed_over.remove(&source);
    }

    pub fn forgive_all(&mut self) {
        self.passed_over.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::tests::two_members;

    #[test]
    fn mates_of_one_rank_take_turns_and_a_higher_rank_is_spared() {
        let identity = &Identity::new(&two_members().0);
        let (mate, mut chooser) = (|rank| Mate { link: Some(1), rank }, Chooser::new(identity));
        let choose = |chooser: &mut Chooser, mates: &[Mate]| {
            chooser.choose(
                Candidates { identity, links: None, paths: None, mates, leavers: &[] },
                |_| true,
            )
        };
        let [first, second] = [0, 1].map(|it| Some(Source::Mate(it)));
        assert_eq!([(); 3].map(|()| choose(&mut chooser, &[mate(0); 2])), [first, second, first]);
        let ranked = [mate(1), mate(0)];
        assert_eq!([(); 2].map(|()| choose(&mut chooser, &ranked)), [second, second]);
        for expected in [first, None] {
            chooser.pass_over();
            assert_eq!(choose(&mut chooser, &ranked), expected);
        }
    }
}
