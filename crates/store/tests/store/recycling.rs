//! The log writes over the segments that it has cut.

use headwater_store::{Backlog, Disk, FakeDisk};

use crate::checkpoints::write_checkpoint;
use crate::model::*;

fn segments(disk: &FakeDisk) -> usize {
    disk.list().unwrap().iter().filter(|name| name.starts_with("log-")).count()
}

#[test]
fn all_that_a_checkpoint_frees_is_reused_and_no_old_frame_comes_back_after_a_power_cut() {
    for upkeep_keeps_up in [true, false] {
        let disk = FakeDisk::new(1);
        let (mut log, db, _) = open_fake(&disk, UNPRUNED);
        (1..=200).for_each(|number| log.append(&certified_round(number)).unwrap());
        while db.write_history().unwrap() != Backlog::None {}
        db.flush_history().unwrap();
        [199, 200].into_iter().for_each(|number| _ = write_checkpoint(&db, number).unwrap());
        let before = segments(&disk);
        db.upkeep(200).unwrap();
        let first = db.rounds().start;
        assert!(before > 40 && first > 190);

        for number in 201..350 {
            log.append(&certified_round(number)).unwrap();
            if upkeep_keeps_up {
                db.upkeep(200).unwrap();
            }
            assert_eq!(segments(&disk), before, "at round {number}");
            let (_, after_cut, summary) = open_fake(&disk.copy(), UNPRUNED);
            let rounds = after_cut.rounds();
            assert!(rounds.start <= first && rounds.end == number + 1, "{rounds:?} at {number}");
            assert_eq!((after_cut.certified(), summary.repairs), (Some(number), vec![]));
        }
    }
}
