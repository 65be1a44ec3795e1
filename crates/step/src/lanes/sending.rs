//! Sends this member's chunks, and owes peers the announced ones until their round is certified.

use std::collections::BTreeMap;

use headwater_format::Chunk;
use headwater_format::limits::MAX_MEMBERS;

use super::chunks::Chunks;
use super::routes::{Route, Routes};
use crate::checks::ChunkId;
use crate::message::{Announced, Message, Slice};
use crate::ports::{Out, Peers};

/// A slice ends with the chunk that brings it to this size. Smaller ones would cost more messages,
/// and larger ones keep a round waiting for one relay's upload.
pub const SLICE_BYTES: usize = 32 * 1024;
/// A peer asks when a chunk is late, and again if the relay's bytes then come first, and are false.
pub const MOST_ASKS: u8 = 2;

struct Owed {
    id: ChunkId,
    chunk: Chunk,
    sender: usize,
    /// The peer whose new link it was announced on, under a number of its own.
    only: Option<usize>,
    /// None until it is sealed.
    round: Option<u64>,
    /// By peer.
    asks: [u8; MAX_MEMBERS],
}

pub(super) struct Sending {
    me: usize,
    next_number: u64,
    /// By number.
    owed: BTreeMap<u64, Owed>,
}

impl Sending {
    pub fn new(me: usize) -> Self {
        Self { me, next_number: 0, owed: BTreeMap::new() }
    }

    /// Sends the next chunks of the lane, to all peers or to `only` one.
    pub fn send(
        &mut self,
        ids: &[ChunkId],
        chunks: &Chunks,
        (route, only): (Route, Option<usize>),
        routes: &mut Routes,
        links: &impl Peers,
        out: &mut impl Out,
    ) {
        let send = |message, to: Option<usize>, out: &mut _| {
            links.broadcast_where(message, |peer| to.is_none_or(|to| to == peer), out);
        };
        if route == Route::Inline {
            let inline = ids.iter().map(|&id| Message::Chunk(chunks.own(id).clone()));
            return inline.for_each(|message| send(message, only, out));
        }
        // So that what relays still have from an earlier process is seldom taken for these.
        let first = self.next_number.max(out.wall_ms() << 10).max(1);
        self.next_number = first;
        let (mut announced, mut slices, mut bytes) = (Vec::new(), Vec::new(), SLICE_BYTES);
        for &id in ids {
            if bytes >= SLICE_BYTES {
                let relay =
                    (route == Route::Relayed).then(|| routes.next_relay(links, out.now_us()));
                let relay = relay.flatten();
                slices.push((relay, self.slice(self.next_number, Vec::new(), relay.is_some())));
                bytes = 0;
            }
            let (relay, slice) = slices.last_mut().expect("a slice is open");
            let (chunk, sender) = (chunks.own(id), relay.unwrap_or(self.me));
            bytes += chunk.byte_len();
            slice.chunks.push(chunk.clone());
            announced.push(Announced::new(chunk, chunks.own_hash(id), sender));
            let owed =
                Owed { id, chunk: chunk.clone(), sender, only, round: None, asks: <_>::default() };
            self.owed.insert(self.next_number, owed);
            self.next_number += 1;
        }
        send(Message::Announce { first, chunks: announced }, only, out);
        for (relay, slice) in slices {
            send(Message::Slice(slice), relay.or(only), out);
        }
    }

    fn slice(&self, first: u64, chunks: Vec<Chunk>, is_to_pass_on: bool) -> Slice {
        Slice { author: self.me as u8, is_to_pass_on, first, chunks }
    }

    /// The lane up to the chunk `last` is sealed.
    pub fn on_sealed(&mut self, round: u64, last: ChunkId) {
        let unsealed = self.owed.values_mut().filter(|owed| owed.round.is_none());
        unsealed.filter(|owed| owed.id <= last).for_each(|owed| owed.round = Some(round));
    }

    /// What was announced to `peer` alone ended with its last link.
    pub fn forget_own_of(&mut self, peer: usize) {
        self.owed.retain(|_, owed| owed.only != Some(peer));
    }

    /// Every member has run a certified round.
    pub fn on_certified(&mut self, number: u64) {
        while let Some(oldest) = self.owed.first_entry()
            && oldest.get().round.is_some_and(|round| round <= number)
        {
            oldest.remove();
        }
    }

    pub fn clear(&mut self) {
        self.owed.clear();
    }

    pub fn on_want(
        &mut self,
        peer: usize,
        numbers: Vec<u64>,
        routes: &mut Routes,
        links: &impl Peers,
        out: &mut impl Out,
    ) {
        for number in numbers {
            let owed = self.owed.get_mut(&number).filter(|owed| owed.asks[peer] < MOST_ASKS);
            let Some(Owed { chunk, sender, asks, .. }) = owed else { continue };
            asks[peer] += 1;
            if ![self.me, peer].contains(sender) {
                routes.pass_over(*sender, out.now_us());
            }
            let chunks = vec![chunk.clone()];
            links.send(peer, Message::Slice(self.slice(number, chunks, false)), out);
        }
    }
}
