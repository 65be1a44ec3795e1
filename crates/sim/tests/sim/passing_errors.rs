//! An error of the disk that passes costs time, and no file.

use std::io::ErrorKind;

use headwater_head::Condition;
use headwater_sim::{Verdict, World};
use headwater_store::Disk;

use crate::script::{Script, funded};

fn with_checkpoint() -> Verdict<World> {
    let mut world = funded()?;
    while world.nodes[0].db().is_some_and(|db| db.rounds().start == 1) {
        world.trade(30)?;
    }
    world.trade(60)?;
    world.run_blocks(2)?;
    Ok(world)
}

fn files(world: &World, prefix: &str) -> Vec<String> {
    let names = world.nodes[0].disk.list().expect("it lists");
    names.into_iter().filter(|name| name.starts_with(prefix)).collect()
}

/// The store opens, and the error strikes while the state is loaded.
fn restart_failing(world: &mut World, prefix: &str, kind: ErrorKind) -> Verdict {
    world.restart(0)?;
    world.nodes[0].disk.fail_to_open(Some((prefix, kind)));
    Ok(())
}

#[test]
fn a_load_is_tried_again_for_as_long_as_nobody_else_has_the_data() -> Verdict {
    for (prefix, kind) in
        [("checkpoint-", ErrorKind::OutOfMemory), ("", ErrorKind::PermissionDenied)]
    {
        let mut world = with_checkpoint()?;
        let (before, checkpoints) = (world.status_of(0)?, files(&world, "checkpoint-"));
        [1, 2].into_iter().for_each(|peer| world.crash(peer, false));
        restart_failing(&mut world, prefix, kind)?;
        world.run_us(120_000_000)?;
        assert_eq!(files(&world, "checkpoint-"), checkpoints);
        assert!(world.status_of(0)?.obstacle.is_some_and(|it| it.contains("cannot read")));
        world.nodes[0].disk.fail_to_open(None);
        world.run_us(10_000_000)?;
        let after = world.status_of(0)?;
        assert_eq!((after.entries, after.saved), (before.entries, before.saved));
    }
    Ok(())
}

#[test]
fn a_file_that_stays_barred_is_set_aside_and_fetched_again() -> Verdict {
    for kind in ["checkpoint-", "log-"] {
        let mut world = if kind == "log-" { funded()? } else { with_checkpoint()? };
        // A start reads only the newest segment of the log, and then begins another.
        world.restart(0)?;
        world.run_blocks(1)?;
        world.pay(0, 2)?;
        world.run_blocks(1)?;
        let barred = match kind {
            "log-" => files(&world, kind).remove(0),
            _ => files(&world, kind).pop().expect("it has one"),
        };
        restart_failing(&mut world, &barred, ErrorKind::PermissionDenied)?;
        world.run_us(60_000_000)?;
        world.nodes[0].disk.fail_to_open(None);
        assert!(files(&world, "aside-").contains(&format!("aside-{barred}")), "{barred}");
        world.run_blocks(20)?;
        world.trade(6)?;
    }
    Ok(())
}

#[test]
fn a_member_signs_again_once_its_upkeep_or_its_checkpoint_can_be_written() -> Verdict {
    for (prefix, what) in [("trash-", "history"), ("partial-", "checkpoint")] {
        let mut world = funded()?;
        let disk = world.nodes[0].disk.clone();
        disk.fail_to_open(Some((prefix, ErrorKind::OutOfMemory)));
        disk.create("trash-0").expect("it has room");
        while world.status_of(0)?.halted.is_none() {
            world.pay(1, 2)?;
        }
        assert!(world.status_of(0)?.halted.is_some_and(|why| why.contains(what)));
        disk.fail_to_open(None);
        world.run_us(20_000_000)?;
        assert_eq!(world.status_of(0)?.condition, Condition::Saving);
        let checkpoints = files(&world, "checkpoint-");
        while files(&world, "checkpoint-") == checkpoints {
            world.trade(30)?;
        }
    }
    Ok(())
}

mod known_issues {
    use headwater_sim::{Damage, Fault};

    use super::*;

    #[test]
    #[should_panic(expected = "known issue: ")]
    fn rounds_that_long_gave_errors_come_back_if_no_peer_has_them() {
        let script = || {
            let mut world = funded()?;
            [1, 2].into_iter().for_each(|peer| world.back_up(peer));
            world.restart(0)?;
            world.run_blocks(1)?;
            world.pay(0, 2)?;
            world.run_blocks(1)?;
            let saved = world.saved();
            let losses = [1, 2].map(|node| Fault::LoseData { node, damage: Damage::OldCopy });
            losses.into_iter().try_for_each(|loss| world.inject(loss))?;
            world.restart(0)?;
            world.nodes[0].disk.fail_to_read(files(&world, "log-").first().map(String::as_str));
            losses.into_iter().try_for_each(|loss| world.heal(loss))?;
            world.run_us(12_000_000)?;
            world.nodes[0].disk.fail_to_read(None);
            world.restart(0)?;
            world.run_us(20_000_000)?;
            assert!(world.status_of(0)?.certified >= Some(saved));
            Verdict::Ok(world.status_of(0)?.condition)
        };
        assert_eq!(script().unwrap(), Condition::Saving, "known issue: it stays `recovering`");
    }

    #[test]
    #[should_panic(expected = "known issue: ")]
    fn a_member_whose_log_has_failed_signs_again_once_the_disk_works() {
        let script = || {
            let mut world = funded()?;
            world.run_blocks(2)?;
            world.nodes[0].disk.fail_next_sync();
            world.reply_to(0, headwater_head::Request::Postpone { blocks: 1 })?;
            assert!(world.status_of(0)?.halted.is_some_and(|why| why.contains("its log")));
            world.run_us(60_000_000)?;
            Verdict::Ok(world.status_of(0)?.halted)
        };
        assert!(script().unwrap().is_none(), "known issue: it needs a restart");
    }
}
