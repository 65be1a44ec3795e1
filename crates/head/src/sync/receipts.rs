//! Asks peers for the receipts of old transfers, while this member's object store is away.
//!
//! Invariant: one request is under way on each link, so a slow peer is never asked for too much,
//! and a silent one holds up no other.

use std::collections::{BTreeMap, VecDeque};

use headwater_format::TransferId;
use headwater_store::MOST_WANTED_RECEIPTS;

use crate::config::Identity;
use crate::jobs::Task;
use crate::links::Links;
use crate::message::{Fetch, Found, Message};
use crate::outbox::Outbox;

#[derive(Default)]
pub(crate) struct Receipts {
    /// By peer. It has been asked for the first.
    wanted: BTreeMap<usize, VecDeque<TransferId>>,
}

impl Receipts {
    pub fn on_new_link(&mut self, peer: usize) {
        self.wanted.remove(&peer);
    }

    pub fn ask(&mut self, id: TransferId, links: &Links, out: &mut Outbox) {
        for (peer, _) in links.greeted() {
            let wanted = self.wanted.entry(peer).or_default();
            if wanted.is_empty() {
                links.send(peer, Message::Fetch(Fetch::Receipt { id }), out);
            }
            if wanted.len() < MOST_WANTED_RECEIPTS && !wanted.contains(&id) {
                wanted.push_back(id);
            }
        }
    }

    pub fn on_fetched(
        &mut self,
        peer: usize,
        found: Found,
        identity: &Identity,
        links: &Links,
        out: &mut Outbox,
    ) {
        let wanted = self.wanted.entry(peer).or_default();
        if let (Some(id), Found::Receipt(receipt)) = (wanted.pop_front(), found)
            && receipt.id == id
        {
            out.run(Task::TakeReceipt { manifest: identity.known.proven(), receipt });
        }
        if let Some(&id) = wanted.front() {
            links.send(peer, Message::Fetch(Fetch::Receipt { id }), out);
        }
    }
}
