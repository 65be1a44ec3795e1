//! A source that serves the truth, but too little of it, costs a member one reply's time.

use headwater_format::{Answer, Terms};
use headwater_sim::{Damage, Fault, Lie, Setup, Verdict, World};

use crate::mutants::assert_script_catches;
use crate::script::Script;

/// Node 0 is back with an old disk, and the liar is the first to link to it.
fn catches_up_despite_a_trickle(is_slow: bool, checkpoint_transfers: u64) -> Verdict {
    let usual = Setup::default();
    let terms = Terms { checkpoint_transfers, ..usual.terms };
    let mut world = World::funded(Setup { liars: 1, terms, ..usual }, 1)?;
    world.back_up(0);
    world.trade(40)?;
    world.inject(Fault::Lie { head: 0, lie: Lie::Trickle { is_slow }, victims: u16::MAX })?;
    let loss = Fault::LoseData { node: 0, damage: Damage::OldCopy };
    let cut = Fault::Cut { from: 1, to: 0 };
    world.inject(cut)?;
    world.inject(loss)?;
    world.heal(loss)?;
    world.run_us(100_000)?;
    world.heal(cut)?;
    let answer = world.pay(1, 8_000_000 / world.setup.block_us())?;
    assert!(matches!(answer, Some(Answer::Saved { .. })), "{answer:?}");
    assert!(world.paths.count("lie: trickle") > 0);
    Ok(())
}

#[test]
fn a_source_that_serves_one_round_at_a_time_is_replaced() {
    assert_script_catches("keep-a-slow-source", || catches_up_despite_a_trickle(true, 100_000));
    assert_script_catches("keep-a-slow-source", || catches_up_despite_a_trickle(false, 100_000));
}

#[test]
fn nor_does_it_keep_a_member_from_a_checkpoint() -> Verdict {
    [true, false].into_iter().try_for_each(|is_slow| catches_up_despite_a_trickle(is_slow, 5))
}
