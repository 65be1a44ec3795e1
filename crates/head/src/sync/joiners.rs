//! Links from firms that an announced manifest brings in. They follow the head until the turn, so
//! that it need not wait then for them to fetch its state.

use std::collections::BTreeMap;
use std::sync::Arc;

use headwater_format::Certificate;
use headwater_format::limits::MAX_MEMBERS;

use crate::config::LinkId;
use crate::interface::Effect;
use crate::message::Message;
use crate::outbox::Outbox;

/// In a `LinkUp`, a joiner has this plus its place in the announced manifest.
pub const FIRST_JOINER: usize = MAX_MEMBERS;
const NEWS_GAP_US: u64 = 50_000;

#[derive(Default)]
pub struct Joiners {
    links: BTreeMap<usize, LinkId>,
    told: u64,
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
