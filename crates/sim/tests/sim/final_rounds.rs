//! The head settles on a round of which the only member that is left has logged just the inputs.

use headwater_head::{Condition, Request};
use headwater_sim::{Fault, Verdict, World};
use headwater_store::Disk;

use crate::script::{Script, funded};

/// Node 0 dies as its signature leaves. Its peers close on that snapshot, and settle.
fn closed_on_a_chosen_round() -> Verdict<World> {
    let mut world = funded()?;
    world.run_blocks(2)?;
    let (round, payment) = (world.saved() + 1, world.payment());
    world.send_transfer(1, &payment);
    while world.heads[0].highest_signed[0] < round {
        world.run_us(1)?;
    }
    let pause = Fault::Pause { node: 0 };
    world.inject(pause)?;
    world.run_us(100_000)?;
    assert_eq!(world.nodes[0].db().unwrap().rounds().end, round, "it has logged no header");
    world.crash(0, true);
    world.heal(pause)?;
    assert_eq!(world.heads[0].model.highest_certified(), round);
    world.ask(1, Request::Close);
    world.await_payouts(0)?;
    Ok(world)
}

/// The peers then vanish.
fn settled_on_a_chosen_round() -> Verdict<World> {
    let mut world = closed_on_a_chosen_round()?;
    (1..3).for_each(|peer| world.vanish(peer));
    world.run_blocks(11)?;
    Ok(world)
}

#[test]
fn a_claim_reaches_the_final_round_from_the_folder_of_a_member_that_only_chose_it() {
    let (world, folder) = (settled_on_a_chosen_round().unwrap(), tempfile::tempdir().unwrap());
    let (disk, head) = (&world.nodes[0].disk, &world.heads[0]);
    for name in disk.list().unwrap() {
        // Folders do not open, and the log has every round.
        let Ok(file) = disk.open(&name) else { continue };
        let bytes = file.read_vec(0, file.size().unwrap() as usize).unwrap();
        std::fs::write(folder.path().join(name), bytes).unwrap();
    }
    let last = &head.model.certificates.last_key_value().unwrap().1.header;
    let pages = headwater_claim::rebuild(&head.cast.manifest, last, Some(folder.path()), None);
    let reached = pages.map(|pages| pages.header().number).map_err(|it| format!("{it:#}"));
    assert_eq!(reached, Ok(last.number));
}

#[test]
fn a_member_that_loads_only_after_it_has_seen_the_settlement_runs_the_round_that_it_chose() {
    let condition = || {
        let mut world = settled_on_a_chosen_round()?;
        world.start(0)?;
        world.nodes[0].disk.set_reads_failing(true);
        world.run_blocks(2)?;
        world.nodes[0].disk.set_reads_failing(false);
        world.run_us(30_000_000)?;
        world.restart(0)?;
        world.run_blocks(5)?;
        world.status_of(0).map(|status| status.condition)
    };
    assert_eq!(condition().unwrap(), Condition::Settled);
}

#[test]
fn a_member_that_cannot_write_the_final_round_gives_it_to_peers_that_lost_theirs() {
    let conditions = |fault| -> Verdict<_> {
        let mut world = closed_on_a_chosen_round()?;
        world.run_blocks(11)?;
        (1..3).try_for_each(|peer| world.wipe(peer))?;
        world.inject(fault)?;
        world.start(0)?;
        world.run_us(30_000_000)?;
        let meanwhile = world.status_of(1)?.condition;
        world.heal_all()?;
        world.run_us(30_000_000)?;
        Ok([meanwhile, world.status_of(1)?.condition])
    };
    for fault in [
        Fault::WriteErrors { node: 0 },
        Fault::FullDisk { node: 0 },
        Fault::ReadOnlyDisk { node: 0 },
        Fault::HungDisk { node: 0 },
    ] {
        assert_eq!(conditions(fault).unwrap(), [Condition::Settled; 2], "{fault:?}");
    }
}
