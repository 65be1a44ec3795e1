//! From streamed transfers to a full round: takes in peers' parcels, and seals this member's own.
//!
//! Invariant: a process seals each round once, and in order.

mod chunks;
mod parcels;
mod receiving;
mod round_size;
mod routes;
mod sending;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use headwater_format::limits::{MAX_APPROVED, MAX_ASSETS, MAX_OPEN_ROUNDS, MAX_PARCEL_BYTES};
use headwater_format::{
    Chunk, Parcel, PartSignature, Proposals, Round, Seal, SealVersion, hash_of, lane_order,
};
use headwater_mutants::mutant;

use self::chunks::MAX_WEIGHT_UNDER_CHECK;
pub use self::chunks::weight;
pub use self::parcels::{MAX_OPEN_WEIGHT, MAX_STREAMED_WEIGHT, Parcels};
use self::receiving::Receiving;
use self::round_size::LARGEST_BATCH;
pub use self::round_size::{HEAVY_ROUND_TRANSFERS, RoundSize};
use self::routes::{Route, Routes};
use self::sending::Sending;
pub use self::sending::{MOST_ASKS, SLICE_BYTES};
use crate::checks::{CheckedChunk, ChunkId};
use crate::headway::{Coming, Headway};
use crate::message::{Announced, Offence, Slice};
use crate::pacing::{Demand, Pacer};
use crate::ports::{Effect, Out, Peers};
use crate::seat::Seat;
use crate::votes::{Ready, Tally};

/// With this much of its lane unsealed, a member has a round's worth and does not wait for more.
const BACKLOG_WEIGHT: usize = MAX_PARCEL_BYTES / 4;
/// Likewise once its last seal is some time ago. That is about a hundred transfers.
const AGED_BACKLOG_WEIGHT: usize = MAX_PARCEL_BYTES / 32;
/// A parcel ends where the next chunk does not fit, so a full one may weigh no more than this.
const FULL_WEIGHT: usize = MAX_PARCEL_BYTES * 7 / 8;
/// A round's signatures are checked in about this many batches, side by side.
const BATCHES_PER_ROUND: usize = 4;
/// Any more transfers are checked sooner by two threads than by one.
const MOST_UNSHARED: usize = 3;
/// This fraction of a usual round is streamed at once, so that peers check it ahead of the seal.
pub const STREAMS_PER_ROUND: usize = 8;
/// A round can last a few ticks, and streaming within it would only add small messages.
const OVERDUE_TICKS: u64 = 8;
/// About as long to send as a connection for bulk data takes to open.
const LIGHT_GREETING_BYTES: usize = 8 * SLICE_BYTES;

/// What a member's seals say besides their transfers.
#[derive(Clone, Default)]
pub struct Statement {
    pub final_height: u64,
    pub proposals: Proposals,
}

/// Where a round ran the next chunks that this member's intake had put in its lane.
pub struct Placed {
    pub round: Arc<Round>,
    pub first_position: u32,
    pub chunks: usize,
}

pub struct WholeRound {
    /// In the manifest's order.
    pub parcels: Vec<Parcel>,
    /// In the order of execution.
    pub checked: Vec<Arc<CheckedChunk>>,
}

/// What is known of one member's lane.
#[derive(Clone, Default)]
struct Lane {
    /// What its newest seal said, and for which round.
    said: Statement,
    said_round: u64,
    /// The front of its tail, and since when that has been there.
    tail_front: Option<(ChunkId, u64)>,
    is_reading_paused: bool,
}

pub struct Lanes {
    seat: Arc<Seat>,
    parcels: Parcels,
    routes: Routes,
    sending: Sending,
    receiving: Receiving,
    pacer: Pacer,
    headway: Headway,
    round_size: RoundSize,
    /// This member has sealed every round up to here.
    sealed: u64,
    /// When it began to seal. It seals no round twice in one such run, which its salts show.
    run_began_us: Option<u64>,
    /// The oldest round that has a seal and has not run, and since when it has been that.
    open_round: Option<(u64, u64)>,
    /// In the manifest's order.
    lanes: Vec<Lane>,
    /// What the intake has put in this member's lane, until it has run.
    own_chunks: VecDeque<ChunkId>,
    unstreamed_since_us: Option<u64>,
}

impl Lanes {
    pub fn new(seat: Arc<Seat>) -> Self {
        let members = seat.members();
        Self {
            parcels: Parcels::new(members),
            routes: Routes::new(&seat),
            sending: Sending::new(seat.me),
            receiving: Receiving::new(seat.me, members),
            pacer: Pacer::new(members, seat.tick_us),
            headway: Headway::default(),
            round_size: RoundSize::default(),
            sealed: 0,
            run_began_us: None,
            open_round: None,
            lanes: vec![Lane::default(); members],
            own_chunks: VecDeque::new(),
            unstreamed_since_us: None,
            seat,
        }
    }

    pub fn seat(&self) -> &Seat {
        &self.seat
    }

    pub fn parcels(&self) -> &Parcels {
        &self.parcels
    }

    pub fn pacer(&self) -> &Pacer {
        &self.pacer
    }

    pub fn round_size(&self) -> RoundSize {
        self.round_size
    }

    pub fn said_by(&self, member: usize) -> &Statement {
        &self.lanes[member].said
    }

    /// Since when `peer` has had the same transfers streamed, and not sealed.
    pub fn unsealed_since_us(&self, peer: usize) -> Option<u64> {
        self.lanes[peer].tail_front.map(|(_, since_us)| since_us)
    }

    /// When a member first sealed one of the rounds that have yet to run.
    pub fn open_since_us(&self) -> Option<u64> {
        self.open_round.map(|(_, since_us)| since_us)
    }

    pub fn sealed(&self) -> u64 {
        self.sealed
    }

    /// Notes what has begun to wait, and asks for what is late. A peer with too much under check
    /// has its bulk data left unread until half of that is done.
    pub fn watch(&mut self, links: &impl Peers, out: &mut impl Out) {
        let now_us = out.now_us();
        let since =
            |known: Option<(u64, u64)>, id| known.filter(|it| it.0 == id).unwrap_or((id, now_us));
        self.open_round = self.parcels.lowest_round().map(|round| since(self.open_round, round));
        for peer in self.seat.peers() {
            let lane = &mut self.lanes[peer];
            lane.tail_front = self.parcels.tail_front(peer).map(|id| since(lane.tail_front, id));
            let limit = MAX_WEIGHT_UNDER_CHECK >> usize::from(lane.is_reading_paused);
            let is_paused = self.parcels.chunks.weight_under_check(peer) >= limit;
            if let Some(link) = links.link_to(peer).filter(|_| is_paused != lane.is_reading_paused)
            {
                lane.is_reading_paused = is_paused;
                // What has been waiting for a fuller batch must be checked now.
                out.wake_by(now_us);
                out.push(Effect::Reading { link, is_paused });
            }
        }
        let is_unread = |peer: usize| self.lanes[peer].is_reading_paused;
        self.receiving.chase(&mut self.parcels, is_unread, self.pacer.save_delay_us(), links, out);
    }

    fn note_seal(&mut self, member: usize, seal: &Seal) {
        let lane = &mut self.lanes[member];
        if seal.round >= lane.said_round {
            lane.said =
                Statement { final_height: seal.final_height, proposals: seal.proposals.clone() };
            lane.said_round = seal.round;
        }
    }

    fn note_traffic(&mut self, seal: &Seal, votes: &Tally) {
        if !seal.chunks.is_empty() {
            self.pacer.on_traffic(seal.round, votes.holds.saved(), self.sealed);
        }
    }

    pub fn on_new_link(&mut self, peer: usize) {
        self.on_link_lost(peer);
        self.pacer.forget(peer);
        (self.lanes[peer].said_round, self.lanes[peer].is_reading_paused) = (0, false);
    }

    pub fn on_link_lost(&mut self, peer: usize) {
        self.parcels.drop_unfinished(peer);
        self.receiving.forget(peer);
    }

    pub fn on_group_seen(&mut self) {
        self.pacer.on_group_seen();
    }

    pub fn on_round_trip(&mut self, peer: usize, round_trip_us: u64) {
        self.pacer.on_round_trip(peer, round_trip_us);
    }

    /// Forgets all that a restart would.
    pub fn clear(&mut self) {
        self.parcels.drop_rounds_through(u64::MAX);
        (0..self.lanes.len()).for_each(|member| self.on_link_lost(member));
        self.sending.clear();
        self.lanes.fill(Lane::default());
        self.own_chunks.clear();
        (self.sealed, self.run_began_us, self.headway) = (0, None, Headway::default());
    }

    /// Certified rounds are fetched whole. Keeping parcels of them would let a liar fill memory.
    pub fn drop_past_rounds(&mut self, executed: u64, certified: u64) {
        self.parcels.drop_rounds_through(executed.max(certified));
        self.headway.on_certified(certified);
        self.sending.on_certified(if mutant("owe-only-until-executed") {
            executed
        } else {
            certified
        });
    }

    pub fn extend_own(&mut self, chunk: Chunk, checked: Option<Arc<CheckedChunk>>) {
        let id = self.parcels.chunks.add(self.seat.me, chunk, checked);
        self.parcels.extend_tail(self.seat.me, id);
        self.own_chunks.push_back(id);
    }

    /// Streams what should not wait. A seal or a signature normally takes it along, and if none
    /// comes, peers can use the wait to check it.
    pub fn stream_if_due(&mut self, links: &impl Peers, out: &mut impl Out) {
        let batch = self.round_size.share(STREAMS_PER_ROUND);
        let waiting = self.parcels.unstreamed_transfers(self.seat.me, batch);
        if waiting > 0 {
            let since_us = *self.unstreamed_since_us.get_or_insert(out.now_us());
            let overdue_us = since_us + OVERDUE_TICKS * self.pacer.tick_us();
            if waiting >= batch || out.reached_or_wake(overdue_us) {
                self.stream(links, out);
            }
        }
    }

    /// Sends peers as much of this member's tail as they must take. A new link gets the same with
    /// its greeting.
    pub fn stream(&mut self, links: &impl Peers, out: &mut impl Out) {
        self.unstreamed_since_us = None;
        let ids: Vec<_> = std::iter::from_fn(|| self.parcels.stream_next(self.seat.me)).collect();
        if !ids.is_empty() {
            let bytes = ids.iter().map(|&id| self.parcels.chunks.own(id).byte_len()).sum();
            self.routes.on_streamed(self.seat.me, bytes, out.now_us());
            let to_all = (self.routes.choose(bytes), None);
            self.sending.send(&ids, &self.parcels.chunks, to_all, &mut self.routes, links, out);
        }
    }

    /// Whether a greeting with so many bytes of chunks would keep votes waiting.
    pub fn is_heavy_greeting(&self, bytes: usize) -> bool {
        bytes > LIGHT_GREETING_BYTES || self.seat.relay_above_bytes_per_s == 0
    }

    /// Sends a new link what the others have had of this member's tail.
    pub fn stream_again(&mut self, peer: usize, links: &impl Peers, out: &mut impl Out) {
        let (ids, chunks) = (self.parcels.streamed_tail(self.seat.me), &self.parcels.chunks);
        let is_heavy =
            self.is_heavy_greeting(ids.iter().map(|&id| chunks.own(id).byte_len()).sum());
        let route = if is_heavy { Route::Direct } else { Route::Inline };
        self.sending.forget_own_of(peer);
        if !ids.is_empty() {
            self.sending.send(&ids, chunks, (route, Some(peer)), &mut self.routes, links, out);
        }
    }

    pub fn on_want(
        &mut self,
        peer: usize,
        numbers: Vec<u64>,
        links: &impl Peers,
        out: &mut impl Out,
    ) {
        self.sending.on_want(peer, numbers, &mut self.routes, links, out);
    }

    pub fn on_chunk(&mut self, peer: usize, chunk: Chunk, now_us: u64) -> Result<(), Offence> {
        self.routes.on_streamed(peer, chunk.byte_len(), now_us);
        let id = self.parcels.chunks.add(peer, chunk, None);
        self.parcels.extend_streamed(peer, id)
    }

    pub fn on_announce(
        &mut self,
        peer: usize,
        first: u64,
        chunks: &[Announced],
        now_us: u64,
    ) -> Result<(), Offence> {
        self.receiving.on_announce(peer, first, chunks, &mut self.parcels)?;
        self.routes.on_streamed(peer, chunks.iter().map(|it| it.bytes as usize).sum(), now_us);
        Ok(())
    }

    pub fn on_slice(
        &mut self,
        peer: usize,
        slice: Slice,
        links: &impl Peers,
        out: &mut impl Out,
    ) -> Result<(), Offence> {
        self.receiving.on_slice(peer, slice, &mut self.parcels, links, out)
    }

    /// The link vouches for the sender, so the signature only matters when the seal is passed on.
    pub fn on_seal(
        &mut self,
        peer: usize,
        seal: Seal,
        signature: PartSignature,
        votes: &Tally,
        now_us: u64,
    ) -> Result<(), Offence> {
        check_seal(&seal, votes)?;
        self.note_seal(peer, &seal);
        self.pacer.on_peer_seal(peer, seal.round, now_us);
        self.note_traffic(&seal, votes);
        self.parcels.seal_tail(peer, seal, signature)
    }

    /// Takes a parcel that `peer` sends again: its own, or one that another process sealed with this
    /// member's key. Returns the round of one that was taken back.
    pub fn on_parcel(
        &mut self,
        (peer, author): (usize, usize),
        parcel: Parcel,
        executed: u64,
        votes: &Tally,
    ) -> Result<Option<u64>, Offence> {
        check_seal(&parcel.seal, votes)?;
        let (round, is_own) = (parcel.seal.round, author == self.seat.me);
        if author != peer && !is_own {
            return Err("it passed on another member's parcel");
        }
        if !is_own {
            self.note_seal(peer, &parcel.seal);
        }
        let is_sealed = self.parcels.has_parcel(round, author) || (is_own && round <= self.sealed);
        if round <= executed || is_sealed {
            return Ok(None);
        }
        if is_own
            && !(self.seat.is_sealed_by(author, &parcel.seal, parcel.signature)
                && parcel.matches_seal())
        {
            return Err("it handed back a parcel that this member never sealed");
        }
        self.parcels.add_parcel(author, parcel)?;
        Ok(is_own.then_some(round))
    }

    /// Returns the peers that are to blame.
    pub fn on_checked(
        &mut self,
        chunks: Vec<(ChunkId, Option<CheckedChunk>)>,
    ) -> BTreeMap<usize, Offence> {
        let offence = |(id, checked)| {
            let mismatch = self.parcels.chunks.on_checked(id, checked)?;
            Some((mismatch.sender, self.receiving.on_mismatch(mismatch).err()?))
        };
        chunks.into_iter().filter_map(offence).collect()
    }

    /// Hands out peers' chunks, in batches as large as the rounds after `executed` can wait for.
    pub fn check_chunks(&mut self, executed: u64, out: &mut impl Out) {
        let waiting = self.parcels.chunks.unchecked_transfers();
        let usual = self.round_size.handout(BATCHES_PER_ROUND);
        if waiting == 0 {
            return;
        }
        // The second may be queued behind the first while that runs.
        let is_urgent = (1..=2).any(|it| self.parcels.lacks_only_checks(executed + it))
            || self.lanes.iter().any(|it| it.is_reading_paused);
        if waiting < usual && !is_urgent {
            return;
        }
        let unchecked = self.parcels.chunks.take_unchecked();
        // A member that was paused has far more waiting than its rounds have had.
        let enough = (waiting / BATCHES_PER_ROUND).clamp(usual, LARGEST_BATCH);
        let is_light = waiting <= MOST_UNSHARED
            && self
                .round_size
                .is_light(waiting, unchecked.iter().map(|it| it.chunk.byte_len()).sum());
        // The round waits for these, so two threads share them.
        let least_jobs = if is_urgent && !is_light { 2 } else { 1 };
        let batch = waiting / ((waiting + enough / 2) / enough).max(least_jobs);
        let (mut chunks, mut transfers) = (Vec::new(), 0);
        let mut unchecked = unchecked.into_iter().peekable();
        while let Some(next) = unchecked.next() {
            transfers += next.chunk.count();
            chunks.push(next);
            if transfers >= batch || unchecked.peek().is_none() {
                out.push(Effect::CheckChunks { chunks: std::mem::take(&mut chunks), is_light });
                transfers = 0;
            }
        }
    }

    /// The next round that this member has not sealed. Parcels taken back from peers count as sealed.
    pub fn next_to_seal(&mut self, executed: u64) -> u64 {
        self.sealed = self.sealed.max(executed);
        while self.parcels.has_parcel(self.sealed + 1, self.seat.me) {
            self.sealed += 1;
        }
        self.sealed + 1
    }

    /// Whether to seal `round` now. If it is only too early, the member wakes in time.
    pub fn should_seal(
        &self,
        round: u64,
        has_news: bool,
        (votes, ready): (&Tally, &Ready),
        out: &mut impl Out,
    ) -> bool {
        if round > votes.holds.saved() + MAX_OPEN_ROUNDS && !mutant("seal-past-the-open-rounds") {
            return false;
        }
        let highest = self.parcels.highest_round();
        let (is_begun, own) = (round <= highest, self.parcels.tail_weight(self.seat.me));
        let heaviest = own.max(self.parcels.heaviest_parcel(round));
        let may_age = own >= AGED_BACKLOG_WEIGHT && !mutant("let-a-round-gather-the-queue");
        let demand = match heaviest {
            BACKLOG_WEIGHT.. => Demand::Backlog,
            _ if may_age && out.reached_or_wake(self.pacer.backlog_at_us()) => Demand::Backlog,
            _ if is_begun => Demand::Begun,
            _ if own == 0 && !has_news => Demand::Nothing,
            _ => Demand::News,
        };
        // A peer that has sealed past it keeps no step, and would wait a whole one for each round.
        let due_us = match round < highest {
            true => Some(0),
            false => self.pacer.due_us(round, votes.signed(ready), demand),
        };
        let coming = Coming { round, is_begun, is_full: heaviest >= FULL_WEIGHT };
        let earliest_us = || self.headway.earliest_us(coming, self.pacer.delay());
        mutant("seal-without-pause")
            || due_us.is_some_and(|due_us| out.reached_or_wake(due_us.max(earliest_us())))
    }

    pub fn seal(
        &mut self,
        round: u64,
        clock_ms: u64,
        statement: Statement,
        (votes, ready): (&mut Tally, &mut Ready),
        links: &impl Peers,
        out: &mut impl Out,
    ) {
        assert_eq!(round, self.sealed + 1, "rounds are sealed once, and in order");
        self.stream(links, out);
        let Seat { head, me, key, nonce, .. } = &*self.seat;
        let run = (nonce, *self.run_began_us.get_or_insert(out.now_us()));
        let seal = Seal {
            round,
            version: SealVersion::V3(hash_of("run", &(key.seal_salt(*head, round), run)).into()),
            chunks: self.parcels.next_parcel_hashes(*me),
            clock_ms,
            final_height: statement.final_height,
            proposals: statement.proposals.clone(),
        };
        let (me, signature) = (*me, votes.beat(Some(seal.clone()), ready, links, out));
        (self.sealed, self.lanes[me].said) = (round, statement);
        self.pacer.on_own_seal(out.now_us());
        self.headway.on_sealed(round, out.now_us());
        self.note_traffic(&seal, votes);
        self.parcels.seal_tail(me, seal, signature).expect("its own parcel fits");
        if let Some(&last) = self.parcels.chunk_ids(round, me).last() {
            self.sending.on_sealed(round, last);
        }
        self.stream(links, out);
    }

    /// Round `number`, once all of it is in and checked. It stays here, for greetings, until it has
    /// run. The error names a member whose chunks are not those that it sealed.
    pub fn whole_round(&mut self, number: u64) -> Result<Option<WholeRound>, usize> {
        let members = self.seat.members();
        Ok(self.parcels.is_whole(number)?.then(|| WholeRound {
            parcels: (0..members)
                .filter_map(|member| self.parcels.parcel(number, member))
                .collect(),
            checked: (lane_order(number, members))
                .flat_map(|member| self.parcels.checked(number, member))
                .collect(),
        }))
    }

    pub fn on_executed(&mut self, round: &Arc<Round>) -> Placed {
        let (me, number, parcels) = (self.seat.me, round.header.number, &round.inputs.parcels);
        // A parcel that was taken back from peers has none of the intake's chunks.
        let own = self.parcels.chunk_ids(number, me).iter().zip(&self.own_chunks);
        let chunks = own.take_while(|(ran, waiting)| ran == waiting).count();
        self.own_chunks.drain(..chunks);
        self.parcels.drop_rounds_through(number);
        self.receiving.on_executed(parcels);
        self.round_size.on_executed(round.results.ids.len());
        let before = lane_order(number, parcels.len()).take_while(|&member| member != me);
        let before: usize = before.flat_map(|it| &parcels[it].chunks).map(Chunk::count).sum();
        Placed { round: round.clone(), first_position: before as u32, chunks }
    }
}

fn check_seal(seal: &Seal, votes: &Tally) -> Result<(), Offence> {
    check_proposals(seal)?;
    votes.check_round_is_near(seal.round)
}

/// Longer lists would have honest members pass on a round that no message can hold.
fn check_proposals(seal: &Seal) -> Result<(), Offence> {
    if seal.proposals.deposits.len() > MAX_APPROVED {
        return Err("it proposed too many deposits");
    }
    if seal.proposals.amend.as_ref().is_some_and(|it| it.most_owned.len() > MAX_ASSETS) {
        return Err("it proposed limits for too many assets");
    }
    Ok(())
}
