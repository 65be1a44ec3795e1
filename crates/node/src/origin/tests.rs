use std::process::Command;
use std::time::Duration;

use tempfile::TempDir;

use super::*;

/// Has the folder `data`, which a node has taken for its own.
struct Machine(TempDir);

impl Machine {
    fn new() -> Self {
        let machine = Self(tempfile::tempdir().unwrap());
        machine.run("mkdir data && echo head > data/identity && echo round > data/log-1");
        assert!(machine.has_copy());
        adopt(&machine.data());
        assert!(!machine.has_copy());
        machine
    }

    fn data(&self) -> std::path::PathBuf {
        self.0.path().join("data")
    }

    fn run(&self, script: &str) {
        assert!(
            Command::new("sh")
                .args(["-c", script])
                .current_dir(&self.0)
                .status()
                .unwrap()
                .success()
        );
    }

    fn append(&self, then_rests: bool) {
        // File times are coarse.
        std::thread::sleep(Duration::from_millis(20));
        end_rest(&self.data());
        self.run("echo round >> data/log-1");
        SegmentInodes::default().note(&self.data()).unwrap();
        if then_rests {
            begin_rest(&self.data()).unwrap();
        }
    }

    fn has_copy(&self) -> bool {
        may_be_copy(&self.data()).unwrap()
    }
}

fn let_time_pass() {
    std::thread::sleep(Duration::from_secs(COPIED_AFTER_S as u64));
}

#[test]
fn a_folder_is_a_copy_once_its_files_have_been_restored() {
    let restores = [
        "rm -r data && cp -al backup data",
        "rm data/* && cp -a backup/* data",
        "cp -a backup/* data",
        "cp -r backup/* data",
        // As by a tool that writes in place, passes over what is unchanged, and deletes the rest.
        "cp -a backup/log-1 data; cp -a backup/at-rest data 2>/dev/null || rm -f data/at-rest",
    ];
    let mut cases = Vec::new();
    for rests in [[false, false], [false, true], [true, false], [true, true]] {
        for restore in restores {
            let machine = Machine::new();
            machine.append(rests[0]);
            machine.run("cp -a data backup");
            machine.append(rests[1]);
            cases.push((machine, restore, rests));
        }
    }
    let_time_pass();
    for (machine, restore, rests) in cases {
        assert!(!machine.has_copy());
        machine.run(restore);
        assert!(machine.has_copy(), "{restore}, {rests:?}");
    }
}

/// Restores the one file that differs with no dates, over a folder whose node was killed while busy.
fn is_restore_by_content_seen(restore: &str) -> bool {
    let machine = Machine::new();
    machine.append(false);
    machine.run("cp -a data backup");
    machine.append(false);
    assert!(!machine.has_copy());
    machine.run(restore);
    machine.has_copy()
}

#[test]
fn a_folder_is_a_copy_once_a_segment_has_been_replaced_with_new_dates() {
    assert!(is_restore_by_content_seen("cp backup/log-1 data/new && mv data/new data/log-1"));
}

#[test]
fn a_newer_spare_hides_no_restore() {
    let machine = Machine::new();
    machine.run("cp -a data backup && sleep 0.02 && touch data/log-2");
    let_time_pass();
    machine.run("cp -a backup/* data");
    assert!(machine.has_copy());
}

#[test]
fn a_quiet_folder_is_still_its_own_after_a_backup_of_links() {
    let machine = Machine::new();
    machine.append(true);
    let_time_pass();
    // The last is a spare segment whose sync was slow.
    let slow = "touch data/spare && sleep 2 && mv data/spare data/log-2";
    for change in ["cp -al data backup", "rm -r backup", "chown -R $(id -u) data", slow] {
        machine.run(change);
        assert!(!machine.has_copy(), "{change}");
    }
}

#[test]
fn a_start_that_dies_before_its_doubt_is_logged_leaves_a_copy() {
    let machine = Machine::new();
    machine.run("touch -d yesterday data/log-1");
    assert!(machine.has_copy());
    disown(&machine.data());
    machine.append(false);
    assert!(machine.has_copy());
}

mod known_issues {
    use super::*;

    /// It leaves the same traces as the node's own write.
    #[test]
    #[should_panic(expected = "known issue: ")]
    fn a_folder_is_a_copy_once_a_segment_has_been_written_over_with_new_dates() {
        assert!(is_restore_by_content_seen("cp backup/log-1 data"), "known issue: it passes");
    }

    /// It cannot be told from that release's backup.
    #[test]
    #[should_panic(expected = "known issue: ")]
    fn the_folder_that_an_earlier_release_left_is_its_own() {
        let machine = Machine::new();
        machine.run("rm data/origin");
        assert!(!machine.has_copy(), "known issue: it starts no close until vouched for");
    }

    /// A restore that writes in place leaves the very same traces.
    #[test]
    #[should_panic(expected = "known issue: ")]
    fn the_folder_of_a_node_that_was_killed_while_busy_is_its_own_after_a_backup_of_links() {
        let machine = Machine::new();
        let_time_pass();
        machine.run("cp -al data backup");
        assert!(!machine.has_copy(), "known issue: it starts no close until vouched for");
    }
}
