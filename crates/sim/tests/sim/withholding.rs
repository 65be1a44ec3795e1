//! Ways to hold a head up that once named nobody, or had no end.

use headwater_format::{Beat, Operation, Proposals, Seal, SealVersion};
use headwater_head::{Debt, Owed};
use headwater_sim::{Fault, Lie, Setup, Verdict, World};

use crate::restarts::bulky_chains;
use crate::script::{Script, funded, with_liar};

const LIAR: usize = 2;

fn lie(lie: Lie) -> Fault {
    Fault::Lie { head: 0, lie, victims: u16::MAX }
}

#[test]
fn a_seal_that_never_runs_pays_no_proposal() -> Verdict {
    let mut world = with_liar()?;
    world.inject(lie(Lie::WithholdProposals))?;
    let proposals = Proposals { deposits: vec![world.deposit_for(0, 200)], ..Default::default() };
    for _ in 0..17 {
        world.run_blocks(1)?;
        let (round, chunks, proposals) = (world.saved(), Vec::new(), proposals.clone());
        let final_height = world.ledger.tip().height;
        let seal =
            Seal { round, version: SealVersion::V1, chunks, clock_ms: 0, final_height, proposals };
        world.tell(LIAR, 0, Beat { seal: Some(seal), ..Beat::default() }.into());
    }
    assert_eq!(world.status_of(0)?.owed, [Debt { member: LIAR, what: Owed::DepositProposal }]);
    Ok(())
}

/// Node 0 sends a backlog that takes several rounds, and only the liar gets their certificates.
fn run_hidden_rounds(world: &mut World, chains: usize) -> Verdict {
    world.inject(lie(Lie::HideCertificates))?;
    let chain = bulky_chains(world, chains);
    world.inject(Fault::Pause { node: 1 })?;
    world.restart(0)?;
    world.submit(0, chain);
    world.run_us(100_000)?;
    world.heal(Fault::Pause { node: 1 })?;
    world.run_blocks(4)
}

#[test]
fn a_hold_below_every_certificate_that_was_shown_is_still_owed() -> Verdict {
    let mut world = World::funded(Setup { members: 2, liars: 1, ..Setup::default() }, 1)?;
    world.inject(lie(Lie::WithholdHolds))?;
    run_hidden_rounds(&mut world, 80)?;
    let last = world.liars_best(0).expect("all have signed");
    let liars = |number| world.nodes[1].db().and_then(|db| db.certificate(number).ok()?);
    let [shown, held] = [1, 2].map(|it| liars(world.saved() + it).expect("three rounds have run"));
    assert!(held.number() < last.number());
    let hold = world.hold_of(1, held.number(), held.header.hash());
    world.show_certificate(1, 0, (*shown).clone());
    world.tell(1, 0, hold);
    world.run_blocks(1)?;
    world.show_certificate(1, 0, last);
    world.run_blocks(4)?;
    assert_eq!(world.status_of(0)?.owed, [Debt { member: 1, what: Owed::Hold }]);
    Ok(())
}

#[test]
fn many_large_rounds_under_one_certificate_reach_a_new_disk_in_pieces() -> Verdict {
    let mut setup = Setup { liars: 1, ..Setup::default() };
    (setup.terms.checkpoint_transfers, setup.store) = (1_000_000, Default::default());
    let mut world = World::funded(setup, 1)?;
    run_hidden_rounds(&mut world, 120)?;
    let last = world.liars_best(0).expect("all have signed");
    world.show_certificate(LIAR, 0, last.clone());
    world.run_blocks(2)?;
    world.inject(Fault::Lie { head: 0, lie: Lie::InStateTransfer, victims: u16::MAX })?;
    world.wipe(1)?;
    world.wait_for("the rounds", |world| {
        world.nodes[1].db().is_some_and(|db| db.certified() >= Some(last.number()))
    })?;
    let sizes = world.nodes[1].db().expect("it is up").log_bytes() as usize;
    let longest = world.nodes[0].longest_to_peer;
    assert!(sizes > 10 << 20 && longest < 7 << 20, "{longest} bytes of {sizes} went at once");
    world.heal_all()?;
    world.trade(2)
}

#[test]
fn dead_approvals_keep_no_deposit_out_of_an_idle_head() -> Verdict {
    let mut world = funded()?;
    world.censor = |operation| matches!(operation, Operation::Sync { .. });
    (0..128).for_each(|_| _ = world.deposit_for(0, 5));
    world.run_blocks(8)?;
    world.censor = |_| false;
    let deposit = world.deposit_for(1, 60);
    world.wait_for("the deposit", |world| world.is_credited(deposit))
}
