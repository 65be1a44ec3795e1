//! Lanes that peers pass on. The world checks throughout that no honest member is blamed.

use std::ops::Range;

use headwater_format::{Answer, Chunk};
use headwater_head::{Debt, Message, Owed, Slice};
use headwater_mutants::with_mutant;
use headwater_sim::{FIRST_RELAY_SEED, Fault, Lie, Setup, SliceLie, Verdict, World, simulate};

use crate::mutants::{assert_race_catches, assert_script_catches};
use crate::script::Script;
use crate::seeds::assert_pass_and_reach;

const LIAR: usize = 3;
const PASSED_ON: &str = "a slice was passed on";
const DIRECT: &str = "a slice went direct";
const ASKED: &str = "a chunk was asked of its author";
const SEEDS: Range<u64> = FIRST_RELAY_SEED..FIRST_RELAY_SEED + 300;

fn relaying(members: usize, liars: usize) -> Verdict<World> {
    World::funded(Setup { members, liars, ..Setup::default() }.relaying(), 1)
}

fn fault(lie: SliceLie) -> Fault {
    Fault::Lie { head: 0, lie: Lie::Slices(lie), victims: u16::MAX }
}

fn telling(lie: SliceLie) -> Verdict<World> {
    let mut world = relaying(4, 1)?;
    world.inject(fault(lie))?;
    Ok(world)
}

/// Each honest author meets the liar once, when both other honest members ask, and then no more.
fn assert_passed_over(lie: SliceLie) -> Verdict {
    let mut world = telling(lie)?;
    world.trade(30)?;
    assert_eq!(world.paths.count(ASKED), 3 * 2);
    world.exit(0)
}

#[test]
fn honest_relays_carry_all_of_a_lane() -> Verdict {
    let mut world = relaying(5, 0)?;
    world.trade(10)?;
    assert_eq!([PASSED_ON, DIRECT, ASKED].map(|it| world.paths.count(it)), [10 * 3, 0, 0]);
    world.exit(0)
}

#[test]
fn light_lanes_and_small_heads_use_no_relay() -> Verdict {
    let light = World::funded(Setup { members: 5, ..Setup::default() }, 1)?;
    for (mut world, direct) in [(light, 0), (relaying(3, 0)?, 6 * 2)] {
        world.trade(6)?;
        assert_eq!([PASSED_ON, DIRECT].map(|it| world.paths.count(it)), [0, direct]);
    }
    Ok(())
}

#[test]
fn a_relay_that_withholds_is_passed_over() {
    assert_script_catches("wait-for-the-relay", || assert_passed_over(SliceLie::Withhold));
}

#[test]
fn an_author_owes_its_chunks_until_all_have_run_them() {
    assert_script_catches("owe-only-until-executed", || assert_passed_over(SliceLie::Withhold));
}

#[test]
fn a_relay_that_garbles_is_passed_over_and_frames_no_author() {
    assert_script_catches("trust-relayed-bytes", || assert_passed_over(SliceLie::Garble));
}

#[test]
fn the_head_saves_through_delays_floods_and_false_complaints() -> Verdict {
    for lie in [SliceLie::Delay, SliceLie::Flood, SliceLie::Complain] {
        let mut world = telling(lie)?;
        world.trade(20)?;
        assert!(world.paths.count(DIRECT) > 0, "{lie:?} never took effect");
        world.exit(0)?;
    }
    Ok(())
}

#[test]
fn an_author_frames_no_relay() {
    assert_script_catches("blame-the-relay", || {
        let mut world = telling(SliceLie::Frame)?;
        let payment = world.payment();
        world.send_transfer(LIAR, &payment);
        world.run_blocks(4)?;
        assert!(world.paths.count("a peer was caught lying") > 0);
        world.trade(3)
    });
}

#[test]
fn an_author_that_withholds_announced_bytes_is_the_one_that_stalls_the_head() -> Verdict {
    let mut world = telling(SliceLie::Default)?;
    let payment = world.payment();
    world.send_transfer(LIAR, &payment);
    world.run_blocks(4)?;
    for node in 0..LIAR {
        assert_eq!(world.status_of(node)?.owed, [Debt { member: LIAR, what: Owed::Seal }]);
    }
    world.heal(fault(SliceLie::Default))?;
    world.run_blocks(2)?;
    world.trade(3)
}

#[test]
fn an_author_that_dies_owing_chunks_seals_their_round_anew() {
    assert_race_catches("keep-seals-that-lack-chunks", |seed| {
        let mut world = World::funded(Setup { members: 4, ..Setup::default() }.relaying(), seed)?;
        // Node 1 is the author's first relay, so only it gets the bytes, and both forget them.
        let cuts = [2, 3].map(|to| Fault::Cut { from: 1, to });
        cuts.into_iter().try_for_each(|cut| world.inject(cut))?;
        let payment = world.payment();
        world.send_transfer(0, &payment);
        world.run_us(20_000)?;
        assert_eq!([PASSED_ON, ASKED].map(|it| world.paths.count(it)), [2, 0]);
        (0..2).for_each(|node| world.crash(node, true));
        world.heal_all()?;
        (0..2).try_for_each(|node| world.start(node))?;
        world.run_blocks(4)?;
        assert!(matches!(world.pay(0, 20)?, Some(Answer::Saved { .. })));
        Ok(())
    });
}

#[test]
fn what_is_passed_on_for_an_author_is_bounded_across_its_links() {
    assert_script_catches("pass-on-without-limit", || {
        let mut world = relaying(4, 1)?;
        let chunks = Chunk::pack([&[0; 200_000][..]]);
        for link in 0..3 {
            for first in (100 * link..).take(70) {
                let chunks = chunks.clone();
                let slice = Slice { author: LIAR as u8, is_to_pass_on: true, first, chunks };
                world.tell(LIAR, 0, Message::Slice(slice));
            }
            world.run_blocks(1)?;
            world.restart(LIAR)?;
            world.run_blocks(2)?;
        }
        let each_peer_got = world.paths.count(PASSED_ON) / 2 * 200_000;
        assert!((30 << 20..=32 << 20).contains(&each_peer_got), "{each_peer_got}");
        world.trade(3)
    });
}

#[test]
fn random_worlds_with_relays_keep_every_promise() {
    let lies = ["withheld", "delayed", "garbled"].map(|how| format!("lie: slice {how}"));
    let mut paths = vec![PASSED_ON, DIRECT, ASKED, "lie: slices unannounced"];
    paths.extend(["lie: false slice for a relay", "lie: announced bytes withheld"]);
    paths.extend(lies.iter().map(String::as_str));
    assert_pass_and_reach(SEEDS, &paths);
}

#[test]
fn random_worlds_notice_bytes_that_were_not_announced() {
    let fails =
        |seed| with_mutant("trust-relayed-bytes", || simulate(seed).verdict) != Some(Ok(()));
    assert!(SEEDS.into_iter().any(fails));
}

#[test]
fn a_member_seals_nothing_before_the_heavy_parcels_that_are_handed_back_have_come() {
    assert_script_catches("sync-ahead-of-parcels", || {
        let (mut world, cut) = (relaying(2, 0)?, Fault::Cut { from: 1, to: 0 });
        // Only by chance is bulk data later than the round trip that fences the last process.
        for _ in 0..300 {
            world.inject(cut)?;
            let payment = world.payment();
            world.send_transfer(0, &payment);
            world.run_us(50_000)?;
            world.crash(0, true);
            world.heal(cut)?;
            world.start(0)?;
            world.run_blocks(2)?;
            assert!(matches!(world.pay(0, 8)?, Some(Answer::Saved { .. })));
        }
        Ok(())
    });
}
