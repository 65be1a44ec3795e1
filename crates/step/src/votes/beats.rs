//! Sends this member's votes and seals as beats, and takes its peers' beats apart.
//!
//! Invariant: a vote enters a beat only in the poll that found it allowed. Once the beat is signed
//! every part counts as sent, with or without a link, because certificates spread the signature.

use std::collections::VecDeque;

use headwater_format::{Beat, Claim, Domain, Hash, HeaderRef, PartSignature, Seal};

use super::Tally;
use crate::message::{Message, Offence};
use crate::ports::{Out, Peers};

/// A hold waits this long at most for the signature of a round that is being run, to share its beat.
const HOLD_WAIT_US: u64 = 3_000;

/// Votes that may leave now. Seals take them along, and [`Tally::send_votes`] sends the rest.
#[derive(Default)]
#[must_use]
pub struct Ready {
    /// Rising.
    headers: VecDeque<HeaderRef>,
    hold: Option<HeaderRef>,
}

impl Ready {
    /// Those that it signs.
    pub fn rounds(&self) -> impl Iterator<Item = u64> {
        self.headers.iter().map(|header| header.number)
    }

    /// Whether it has a header's signature.
    pub fn signs(&self) -> bool {
        !self.headers.is_empty()
    }
}

impl Tally {
    /// Adds the headers that are on disk, as far as they are marked.
    pub fn sign<O: Out>(
        &mut self,
        ready: &mut Ready,
        is_marked: impl Fn(u64, Hash, &O) -> bool,
        links: &impl Peers,
        out: &mut O,
    ) {
        ready.headers = self.signing.sign_logged(is_marked, links, out);
    }

    /// Adds a hold on the newest snapshot, up to `limit`, that this member can enforce. `whole` is
    /// the newest round that it has every seal of.
    pub fn hold(&mut self, ready: &mut Ready, limit: u64, whole: u64, out: &mut impl Out) {
        let hold = self.holds.news(self.enforceable(limit, out));
        let since_us = self.hold_ready_us.take().unwrap_or(out.now_us());
        let is_signature_near = !ready.signs() && self.signed(ready) < whole;
        if hold.is_some() && is_signature_near && !out.reached_or_wake(since_us + HOLD_WAIT_US) {
            return self.hold_ready_us = Some(since_us);
        }
        ready.hold = hold;
    }

    fn enforceable(&self, limit: u64, out: &impl Out) -> Option<HeaderRef> {
        if !self.certificates.is_best_durable(out) {
            return None;
        }
        // Holds on this disk may show a snapshot as saved whose certificate damage has taken.
        let enforceable = self.holds.saved().min(self.certificates.best_number());
        let number = self.certificates.newest_durable(limit, out).unwrap_or(enforceable.min(limit));
        let held = self.holds.own();
        if number <= held.map_or(0, |held| held.number) {
            return held;
        }
        let best = self.certificates.best().filter(|best| best.number() == number);
        let hash = self.certificates.unsaved_hash(number).or_else(|| Some(best?.header.hash()));
        hash.map(|hash| HeaderRef { number, hash }).or(held)
    }

    /// The round up to which this member has signed, is about to, or has no need to.
    pub fn signed(&self, ready: &Ready) -> u64 {
        let newest = ready.headers.back().map(|it| it.number).or(self.signing.newest_signed());
        newest.unwrap_or(self.certificates.certified())
    }

    /// Sends one beat, with `seal` and the next votes. Returns the seal's signature.
    pub(crate) fn beat(
        &mut self,
        seal: Option<Seal>,
        ready: &mut Ready,
        links: &impl Peers,
        out: &mut impl Out,
    ) -> PartSignature {
        let (header, hold) = (ready.headers.pop_front(), ready.hold.take());
        let beat = Beat { seal, header, hold, ..Beat::default() };
        let beat = beat.signed_by(self.seat.head, &self.seat.key);
        let parts = beat.parts(self.seat.head);
        if let Some(header) = header {
            self.signing.on_own_signature(header.number, parts.of_header);
        }
        if let Some(hold) = parts.hold {
            self.holds.on_own_hold(hold);
        }
        out.send(links.greeted().map(|(_, link)| link).collect(), Message::Beat(Box::new(beat)));
        parts.of_seal
    }

    /// Sends the votes that no seal has taken along.
    pub fn send_votes(&mut self, mut ready: Ready, links: &impl Peers, out: &mut impl Out) {
        while ready.signs() || ready.hold.is_some() {
            if headwater_mutants::mutant("votes-wait-for-a-seal") {
                return;
            }
            self.beat(None, &mut ready, links, out);
        }
    }

    /// Takes the votes of a peer's beat. Returns its seal, for the lanes.
    pub fn on_beat(
        &mut self,
        peer: usize,
        beat: Beat,
    ) -> Result<Option<(Seal, PartSignature)>, Offence> {
        let (parts, key) = (beat.parts(self.seat.head), self.seat.key_of(peer));
        let claim =
            Claim { domain: Domain::Beat, hash: parts.digest, key, signature: beat.signature };
        if let Some(header) = beat.header {
            self.take_signature(peer, header, parts.of_header, claim)?;
        }
        if let Some(hold) = parts.hold {
            self.holds.on_hold(peer, hold, claim);
        }
        Ok(beat.seal.map(|seal| (seal, parts.of_seal)))
    }
}
