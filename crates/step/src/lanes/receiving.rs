//! Brings peers' announcements and the announced bytes together, and passes slices on.
//!
//! A relay forwards bytes unchecked, so nothing about them is ever its offence: their author may
//! have lied to it. What a relay fails to deliver is asked of the author.

use std::collections::BTreeMap;

use headwater_format::limits::{MAX_CHUNK_BYTES, MAX_PARCEL_BYTES};
use headwater_format::{Chunk, Parcel};
use headwater_mutants::mutant;

use super::chunks::{Mismatch, Name, chunk_weight};
use super::parcels::{MAX_OPEN_WEIGHT, Parcels};
use super::sending::SLICE_BYTES;
use crate::message::{Announced, Message, Offence, Slice};
use crate::ports::{Out, Peers};

/// Bytes that come before their announcement are kept this long, and at most twice as long.
const EARLY_BYTES_US: u64 = 1_000_000;
/// Awaited chunks are looked over this often, plus the network's delay. Counting looks, not time,
/// keeps a member that was itself paused from asking for bytes that wait in its sockets.
const CHASE_US: u64 = 30_000;
/// What one peer may have sent ahead of the announcements. More is dropped.
const MAX_EARLY_WEIGHT: usize = MAX_PARCEL_BYTES;
/// The most that is passed on beyond what lanes have put in rounds, in equal shares for each author.
/// Otherwise one could use up this member's upload, and have it lose its links. A share is twice
/// what an honest author has open with one relay.
const CREDIT_WEIGHT: usize = 2 * MAX_OPEN_WEIGHT;
/// A chunk is late at the third look, or at the twelfth if its relay is working through a queue.
const LATE: u32 = 12;
const LATENESS_OF_SILENCE: u32 = 4;

/// What this member knows of a peer as an author.
#[derive(Clone, Default)]
struct Author {
    /// The highest number that it has announced on this link.
    newest: u64,
    /// The highest number whose bytes came from it early, and were dropped.
    dropped: u64,
    /// What is to be asked of it at the end of this poll.
    wanted: Vec<u64>,
    /// What has been passed on for it, less what its lane has put in rounds since.
    used_credit: usize,
}

/// What this member knows of a peer as a sender of bytes, its own or others'.
#[derive(Clone, Default)]
struct Sender {
    /// With the time of their arrival.
    early: BTreeMap<Name, (Chunk, u64)>,
    early_weight: usize,
    /// Since the last look.
    has_delivered: bool,
}

pub(super) struct Receiving {
    me: usize,
    authors: Vec<Author>,
    senders: Vec<Sender>,
    next_look_us: Option<u64>,
    next_expiry_us: Option<u64>,
}

impl Receiving {
    pub fn new(me: usize, members: usize) -> Self {
        Self {
            me,
            authors: vec![Author::default(); members],
            senders: vec![Sender::default(); members],
            next_look_us: None,
            next_expiry_us: None,
        }
    }

    /// Its link has gone. Its credit stays as it is, or a new link would buy it more.
    pub fn forget(&mut self, peer: usize) {
        self.drop_early(peer, |name, _| name.author == peer);
        let used_credit = self.authors[peer].used_credit;
        self.authors[peer] = Author { used_credit, ..Author::default() };
    }

    pub fn on_announce(
        &mut self,
        author: usize,
        first: u64,
        chunks: &[Announced],
        parcels: &mut Parcels,
    ) -> Result<(), Offence> {
        if first <= self.authors[author].newest {
            return Err("it announced chunks out of order");
        }
        for (name, announced) in names(author, first, chunks.len())?.zip(chunks) {
            let Announced { bytes, transfers, sender, .. } = *announced;
            let is_possible = (1..=bytes).contains(&transfers) && bytes as usize <= MAX_CHUNK_BYTES;
            if !is_possible || usize::from(sender) >= self.senders.len() {
                return Err("it announced a chunk that cannot exist");
            }
            let sender = if usize::from(sender) == self.me { author } else { sender.into() };
            self.authors[author].newest = name.number;
            let id = parcels.chunks.announce(name, announced, sender);
            parcels.extend_streamed(author, id)?;
            if let Some((chunk, _)) = self.senders[sender].early.remove(&name) {
                self.senders[sender].early_weight -= chunk_weight(&chunk);
                self.fill(name, sender, chunk, parcels)?;
            } else if sender == author && name.number <= self.authors[author].dropped {
                self.authors[author].wanted.push(name.number);
            }
        }
        Ok(())
    }

    pub fn on_slice(
        &mut self,
        sender: usize,
        slice: Slice,
        parcels: &mut Parcels,
        links: &impl Peers,
        out: &mut impl Out,
    ) -> Result<(), Offence> {
        let author = usize::from(slice.author);
        let is_peers = author != self.me && author < self.authors.len();
        let bytes: usize = slice.chunks.iter().map(Chunk::byte_len).sum();
        let is_sized = (1..SLICE_BYTES + MAX_CHUNK_BYTES).contains(&bytes);
        if !is_peers || !is_sized || (slice.is_to_pass_on && author != sender) {
            return Err("it sent a slice that nobody could have given it");
        }
        let names = names(author, slice.first, slice.chunks.len())?;
        if slice.is_to_pass_on {
            self.pass_on(&slice, links, out);
        }
        for (name, chunk) in names.zip(slice.chunks) {
            match name.number <= self.authors[author].newest {
                true => self.fill(name, sender, chunk, parcels)?,
                false => self.keep_early(name, sender, chunk, out.now_us()),
            }
        }
        Ok(())
    }

    fn pass_on(&mut self, slice: &Slice, links: &impl Peers, out: &mut impl Out) {
        let (author, credit) =
            (usize::from(slice.author), CREDIT_WEIGHT / (self.authors.len() - 1));
        let used = &mut self.authors[author].used_credit;
        let weight: usize = slice.chunks.iter().map(chunk_weight).sum();
        if *used + weight <= credit || mutant("pass-on-without-limit") {
            *used += weight;
            let slice = Slice { is_to_pass_on: false, ..slice.clone() };
            links.broadcast_where(Message::Slice(slice), |peer| peer != author, out);
        }
    }

    pub fn on_executed(&mut self, parcels: &[Parcel]) {
        for (author, parcel) in
            self.authors.iter_mut().zip(parcels).filter(|it| it.0.used_credit > 0)
        {
            let weight = parcel.chunks.iter().map(chunk_weight).sum();
            author.used_credit = author.used_credit.saturating_sub(weight);
        }
    }

    fn fill(
        &mut self,
        name: Name,
        sender: usize,
        chunk: Chunk,
        parcels: &mut Parcels,
    ) -> Result<(), Offence> {
        match parcels.chunks.fill(name, sender, chunk) {
            Ok(was_awaited) => self.senders[sender].has_delivered |= was_awaited,
            Err(mismatch) => self.on_mismatch(mismatch)?,
        }
        Ok(())
    }

    /// The error is the offence of the member that sent the bytes.
    pub fn on_mismatch(&mut self, Mismatch { name, sender }: Mismatch) -> Result<(), Offence> {
        if sender == name.author || mutant("blame-the-relay") {
            return Err("its chunks are not those that it announced");
        }
        self.authors[name.author].wanted.push(name.number);
        Ok(())
    }

    fn keep_early(&mut self, name: Name, sender: usize, chunk: Chunk, now_us: u64) {
        let Sender { early, early_weight, .. } = &mut self.senders[sender];
        let weight = *early_weight + chunk_weight(&chunk);
        if weight <= MAX_EARLY_WEIGHT && !early.contains_key(&name) {
            early.insert(name, (chunk, now_us));
            *early_weight = weight;
            self.next_expiry_us.get_or_insert(now_us + EARLY_BYTES_US);
        } else if sender == name.author {
            self.authors[sender].dropped = self.authors[sender].dropped.max(name.number);
        }
    }

    fn drop_early(&mut self, sender: usize, is_dropped: impl Fn(&Name, u64) -> bool) {
        let Sender { early, early_weight, .. } = &mut self.senders[sender];
        for (name, (chunk, _)) in early.extract_if(.., |name, it| is_dropped(name, it.1)) {
            *early_weight -= chunk_weight(&chunk);
            if sender == name.author {
                self.authors[sender].dropped = self.authors[sender].dropped.max(name.number);
            }
        }
    }

    /// Asks authors for what is late or false. Nothing is late from a peer that `is_unread`.
    pub fn chase(
        &mut self,
        parcels: &mut Parcels,
        is_unread: impl Fn(usize) -> bool,
        delay_us: u64,
        links: &impl Peers,
        out: &mut impl Out,
    ) {
        let next_us = out.now_us() + CHASE_US + delay_us;
        self.next_look_us =
            parcels.chunks.awaits_any().then(|| self.next_look_us.unwrap_or(next_us));
        if self.next_look_us.is_some_and(|at_us| out.reached_or_wake(at_us)) {
            self.look_for_late(parcels, is_unread);
            self.next_look_us = Some(next_us);
            out.wake_by(next_us);
        }
        for (peer, author) in self.authors.iter_mut().enumerate() {
            if !author.wanted.is_empty() && !mutant("wait-for-the-relay") {
                links.send(peer, Message::Want(std::mem::take(&mut author.wanted)), out);
            }
        }
        self.expire_early(out);
    }

    fn look_for_late(&mut self, parcels: &mut Parcels, is_unread: impl Fn(usize) -> bool) {
        // What an author has sent itself can only be lost with its link.
        let relayed = parcels.chunks.awaited().filter(|(name, it)| it.sender != name.author);
        for (name, awaited) in relayed.filter(|(_, it)| !is_unread(it.sender)) {
            let Some(lateness) = &mut awaited.lateness else { continue };
            let is_silent = !self.senders[awaited.sender].has_delivered;
            *lateness += if is_silent { LATENESS_OF_SILENCE } else { 1 };
            if *lateness >= LATE {
                awaited.lateness = None;
                self.authors[name.author].wanted.push(name.number);
            }
        }
        self.senders.iter_mut().for_each(|sender| sender.has_delivered = false);
    }

    fn expire_early(&mut self, out: &mut impl Out) {
        let now_us = out.now_us();
        if self.next_expiry_us.is_some_and(|at_us| out.reached_or_wake(at_us)) {
            for sender in 0..self.senders.len() {
                self.drop_early(sender, |_, since_us| since_us + EARLY_BYTES_US <= now_us);
            }
            let is_any_left = self.senders.iter().any(|sender| !sender.early.is_empty());
            self.next_expiry_us = is_any_left.then_some(now_us + EARLY_BYTES_US);
            self.next_expiry_us.into_iter().for_each(|at_us| out.wake_by(at_us));
        }
    }
}

fn names(author: usize, first: u64, count: usize) -> Result<impl Iterator<Item = Name>, Offence> {
    let end = first.checked_add(count as u64).ok_or("it numbered a chunk too high")?;
    Ok((first..end).map(move |number| Name { author, number }))
}
