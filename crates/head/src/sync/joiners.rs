//! Links from firms that an agreed manifest brings in. They follow the head until the turn, so
//! that it need not wait then for them to fetch its state.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use headwater_format::limits::MAX_MEMBERS;
use headwater_format::{Certificate, Hash, Manifest};

use crate::config::LinkId;
use crate::interface::Effect;
use crate::links::Links;
use crate::message::Message;
use crate::outbox::Outbox;

/// In a `LinkUp`, a joiner has this plus its place in the agreed manifest.
pub const FIRST_JOINER: usize = MAX_MEMBERS;
const NEWS_GAP_US: u64 = 50_000;
const LEVEL_GAP_US: u64 = 250_000;

#[derive(Default)]
pub struct Joiners {
    links: BTreeMap<usize, LinkId>,
    told: u64,
    /// The agreed manifest's hash, and how many firms it brings in.
    expected: Option<(Hash, usize)>,
    level: BTreeSet<usize>,
    next_news_us: u64,
}

impl Joiners {
    pub fn admit(&mut self, link: LinkId, joiner: usize, out: &mut Outbox) {
        if let Some(link) = self.links.insert(joiner, link) {
            out.push(Effect::Disconnect { link, why: "a newer link replaces it".to_owned() });
        }
        self.told = 0;
    }

    pub fn has(&self, link: LinkId) -> bool {
        self.links.values().any(|&it| it == link)
    }

    /// `find` gives the manifest with that hash, and those before it.
    pub fn expect(&mut self, next: Hash, find: impl Fn() -> Option<Manifest>, out: &mut Outbox) {
        if self.expected.is_none_or(|it| it.0 != next)
            && let Some(manifest) = find()
        {
            let (before, mut joiners) =
                (manifest.at(manifest.edition() - 1), manifest.funds_keys());
            joiners.retain(|key| before.member_funded_by(key).is_none());
            self.expected = Some((next, joiners.len()));
            out.push(Effect::Agreed(Arc::new(manifest)));
        }
    }

    pub fn on_level(&mut self, link: LinkId) {
        self.level.extend(self.links.iter().filter(|it| *it.1 == link).map(|it| *it.0));
    }

    pub fn is_any_behind(&self) -> bool {
        self.expected.is_some_and(|(_, count)| self.level.len() < count)
    }

    /// At a joiner. It says so again and again, as a member may restart or change its leader.
    pub fn say_level(&mut self, links: &Links, out: &mut Outbox) {
        if out.reached_or_wake(self.next_news_us) {
            self.next_news_us = out.now_us() + LEVEL_GAP_US;
            links.broadcast(Message::Level, out);
        }
    }

    /// They fetch up to the best certificate that they are shown.
    pub fn show(&mut self, best: &Arc<Certificate>, out: &mut Outbox) {
        if !self.links.is_empty()
            && self.told < best.number()
            && out.reached_or_wake(self.next_news_us)
        {
            (self.told, self.next_news_us) = (best.number(), out.now_us() + NEWS_GAP_US);
            let links = self.links.values().copied().collect();
            out.push(Effect::Send { links, message: Message::Certificates(vec![best.clone()]) });
        }
    }
}
