//! The routes and the limits of heavy lanes, which the simulator's small worlds do not reach.

use headwater_format::{AmendProposal, Asset, Hash, Signature};
use headwater_mutants::with_mutant;

use super::*;
use crate::message::Message;
use crate::rig::{AllLinked, Recorder, seat};

const AUTHOR: usize = 1;
const RELAY: usize = 2;
const MEBIBYTE: usize = 1 << 20;

/// The lanes of member 0, whose link to each peer has that peer's number.
struct Rig {
    lanes: Lanes,
    links: AllLinked,
    out: Recorder,
}

fn rig(members: usize) -> Rig {
    Rig {
        lanes: Lanes::new(seat(members, 0)),
        links: AllLinked(seat(members, 0)),
        out: Recorder::default(),
    }
}

fn chunk(bytes: usize) -> Chunk {
    Chunk::pack([&vec![0; bytes][..]]).remove(0)
}

impl Rig {
    fn deliver(&mut self, sender: usize, first: u64, chunk: &Chunk) {
        let chunks = vec![chunk.clone()];
        let slice = Slice { author: AUTHOR as u8, is_to_pass_on: false, first, chunks };
        self.lanes.on_slice(sender, slice, &self.links, &mut self.out).unwrap();
    }

    fn announce(&mut self, sender: usize, first: u64, chunk: &Chunk) {
        let announced = Announced::new(chunk, chunk.hash(), sender);
        self.lanes.on_announce(AUTHOR, first, &[announced], 0).unwrap();
    }

    /// The bytes that would go to jobs now.
    fn take_for_checks(&mut self) -> usize {
        self.lanes.parcels.chunks.take_unchecked().iter().map(|it| it.chunk.byte_len()).sum()
    }

    fn poll(&mut self, mono_us: u64) -> Vec<(Vec<u64>, Message)> {
        self.out.now_us = mono_us;
        self.lanes.watch(&self.links, &mut self.out);
        self.out.sent()
    }

    /// Streams a second of transfers of 330 bytes, of which this member has `percent`, and its
    /// peers equal shares of the rest.
    fn carry(&mut self, per_s: usize, percent: usize) -> &mut Self {
        let (bytes, peers) = (per_s * 330 / 100, self.lanes.lanes.len() - 1);
        for now_us in (1..=100).map(|step| step * 10_000) {
            for member in 0..=peers {
                let share = if member == 0 { percent * peers } else { 100 - percent };
                self.lanes.routes.on_streamed(member, bytes * share / peers / 100, now_us);
            }
        }
        self
    }

    /// Returns the first chunk's number, and the bytes that each member was sent.
    fn stream(&mut self, chunks: usize, bytes: usize) -> (u64, Vec<usize>) {
        (0..chunks).for_each(|_| self.lanes.extend_own(chunk(bytes - 4), None));
        self.lanes.stream(&self.links, &mut self.out);
        let (mut sent, mut got) = (self.out.sent().into_iter(), vec![0; self.lanes.lanes.len()]);
        let Some((_, Message::Announce { first, .. })) = sent.next() else { panic!("unannounced") };
        for (links, message) in sent {
            let Message::Slice(slice) = message else { panic!("more than one announcement") };
            let bytes: usize = slice.chunks.iter().map(Chunk::byte_len).sum();
            assert!(bytes >= SLICE_BYTES, "a small slice");
            links.into_iter().for_each(|link| got[link as usize] += bytes);
        }
        (first, got)
    }
}

#[test]
fn only_a_heavy_lane_of_a_large_and_uneven_head_is_passed_on() {
    let route = |members, per_s, percent, bytes| {
        rig(members).carry(per_s, percent).lanes.routes.choose(bytes)
    };
    assert_eq!(route(16, 20_000, 90, 12_000), Route::Inline);
    assert_eq!(route(16, 400_000, 2, 12_000), Route::Inline);
    assert_eq!(route(16, 400_000, 30, 12_000), Route::Relayed);
    assert_eq!(route(16, 400_000, 90, 100_000), Route::Relayed);
    assert_eq!(route(16, 400_000, 7, 100_000), Route::Direct);
    assert_eq!(route(3, 400_000, 90, 100_000), Route::Direct);
}

#[test]
fn a_heavy_lane_leaves_once_and_is_spread_evenly_in_large_slices() {
    let (_, got) = rig(16).carry(400_000, 90).stream(15 * 16, SLICE_BYTES / 8);
    assert_eq!(got[1..], [2 * SLICE_BYTES; 15]);
}

#[test]
fn complaints_fetch_a_chunk_twice_and_pass_over_a_quarter_of_the_relays_at_most() {
    let mut rig = rig(16);
    let (first, _) = rig.carry(400_000, 90).stream(15, SLICE_BYTES);
    for _ in 0..5 {
        rig.lanes.on_want(1, (first..first + 20).collect(), &rig.links, &mut rig.out);
    }
    assert_eq!(rig.out.sent().len(), 2 * 15);
    let (_, got) = rig.stream(22, SLICE_BYTES);
    assert_eq!(got[1..].iter().filter(|&&bytes| bytes == 0).count(), 4);
}

#[test]
fn bytes_ahead_of_their_announcement_are_kept_within_a_bound_for_each_relay_and_not_checked() {
    let (mut rig, chunk) = (rig(4), chunk(100_000));
    (1..=40).for_each(|number| rig.deliver(RELAY, number, &chunk));
    rig.deliver(3, 41, &chunk);
    assert_eq!(rig.take_for_checks(), 0);
    (1..=40).for_each(|number| rig.announce(RELAY, number, &chunk));
    assert_eq!(rig.take_for_checks(), 20 * chunk.byte_len());
    rig.announce(3, 41, &chunk);
    assert_eq!(rig.take_for_checks(), chunk.byte_len());
}

#[test]
fn early_bytes_expire_and_their_author_is_asked_for_its_own_again() {
    let (mut rig, chunk) = (rig(4), chunk(100));
    rig.deliver(AUTHOR, 1, &chunk);
    assert_eq!(rig.poll(1_000_000), []);
    rig.announce(AUTHOR, 1, &chunk);
    assert_eq!(rig.take_for_checks(), 0);
    assert_eq!(rig.poll(1_000_000), [(vec![AUTHOR as u64], Message::Want(vec![1]))]);
}

#[test]
fn only_the_named_relay_has_a_try_and_only_one() {
    let (mut rig, chunk) = (rig(4), chunk(100));
    let announced = Announced::new(&chunk, Hash::default(), RELAY);
    rig.lanes.on_announce(AUTHOR, 1, &[announced], 0).unwrap();
    rig.deliver(3, 1, &chunk);
    assert_eq!(rig.take_for_checks(), 0);
    for (sender, blamed) in [(RELAY, vec![]), (AUTHOR, vec![AUTHOR])] {
        rig.deliver(sender, 1, &chunk);
        let id = rig.lanes.parcels.chunks.take_unchecked()[0].id;
        assert_eq!(Vec::from_iter(rig.lanes.on_checked(vec![(id, None)]).into_keys()), blamed);
        rig.deliver(RELAY, 1, &chunk);
        assert_eq!(rig.take_for_checks(), 0);
    }
}

#[test]
fn a_member_that_was_paused_does_not_take_its_relays_for_late() {
    let mut rig = rig(4);
    rig.announce(RELAY, 1, &chunk(100));
    for now_us in [0, 5_000_000, 5_030_000] {
        assert_eq!(rig.poll(now_us), []);
    }
    assert_eq!(rig.poll(5_060_000), [(vec![AUTHOR as u64], Message::Want(vec![1]))]);
    assert_eq!(rig.poll(9_000_000), []);
}

#[test]
fn a_few_transfers_get_a_job_only_once_they_are_all_that_their_round_lacks() {
    let handed_out = || {
        let (mut rig, chunk) = (rig(2), chunk(100));
        let seal = |rig: &mut Rig, member, chunks| {
            let (version, proposals) = (SealVersion::V3(<_>::default()), Proposals::default());
            let seal = Seal { round: 1, version, chunks, clock_ms: 0, final_height: 0, proposals };
            rig.lanes.parcels.seal_tail(member, seal, Signature::default().into()).unwrap();
        };
        let check = |rig: &mut Rig| {
            rig.lanes.check_chunks(0, &mut rig.out);
            std::mem::take(&mut rig.out.effects).len()
        };
        (1..=3).for_each(|number| rig.announce(AUTHOR, number, &chunk));
        seal(&mut rig, 0, Vec::new());
        seal(&mut rig, AUTHOR, vec![chunk.hash(); 2]);
        [1, 2, 3].map(|number| {
            rig.deliver(AUTHOR, number, &chunk);
            check(&mut rig)
        })
    };
    assert_eq!(handed_out(), [0, 1, 0]);
    assert_eq!(with_mutant("hurry-later-rounds-chunks", handed_out), Some([0, 1, 1]));
}

#[test]
fn new_links_buy_a_peer_no_more_checks() {
    let (mut rig, chunk, mut handed_out) = (rig(4), chunk(200_000), 0);
    for _ in 0..10 {
        (0..25).for_each(|_| rig.lanes.on_chunk(AUTHOR, chunk.clone(), 0).unwrap());
        handed_out += rig.take_for_checks();
        rig.lanes.on_new_link(AUTHOR);
    }
    assert!((8 * MEBIBYTE - 20_000..9 * MEBIBYTE).contains(&handed_out), "{handed_out}");
}

#[test]
fn a_heavy_tail_reaches_a_new_link_as_bulk_data_and_is_owed_once_however_often() {
    let mut rig = rig(4);
    rig.stream(16, SLICE_BYTES);
    let mut firsts = Vec::new();
    for _ in 0..2 {
        rig.lanes.stream_again(1, &rig.links, &mut rig.out);
        let sent = rig.out.sent();
        let (_, Message::Announce { first, chunks }) = &sent[0] else { panic!("unannounced") };
        assert!(
            sent.iter().all(|it| it.0 == [1])
                && sent[1..].iter().all(|it| matches!(it.1, Message::Slice(_)))
        );
        assert_eq!((chunks.len(), sent.len()), (16, 17));
        firsts.push(*first);
    }
    rig.lanes.on_want(1, firsts, &rig.links, &mut rig.out);
    assert_eq!(rig.out.sent().len(), 1);
}

#[test]
fn a_seal_has_no_more_limits_than_a_head_has_assets() {
    let is_taken = |assets| {
        let most_owned = vec![(Asset::COIN, 1); assets];
        let amend = Some(Box::new(AmendProposal { manifest: <_>::default(), most_owned }));
        let seal = Seal {
            round: 1,
            version: SealVersion::V3(<_>::default()),
            chunks: Vec::new(),
            clock_ms: 0,
            final_height: 0,
            proposals: Proposals { amend, ..Proposals::default() },
        };
        check_proposals(&seal).is_ok()
    };
    assert_eq!([MAX_ASSETS, MAX_ASSETS + 1].map(is_taken), [true, false]);
}
