//! A process can be paused while one of its threads closes a ring, as a node's does before a switch.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use compio_driver::{Proactor, PushEntry, op};
use headwater_devnet::{Process, die_with_parent};

const IS_CHILD: &str = "HEADWATER_TEST_CHILD";
const PAUSES: usize = 300;
const PATIENCE: Duration = Duration::from_secs(300);

/// A sync makes the kernel start a worker, which the thread must wait for as it ends.
fn end_threads_with_rings() -> ! {
    die_with_parent();
    let file = Arc::new(tempfile::tempfile().unwrap());
    loop {
        let sync = op::Sync::new(file.clone(), true);
        let thread = std::thread::spawn(|| {
            // A sandbox that forbids rings has no such workers.
            let Ok(mut ring) = Proactor::new() else { return };
            let mut sync = ring.push(sync);
            while let PushEntry::Pending(key) = sync {
                let _ = ring.poll(None);
                sync = ring.pop(key);
            }
        });
        thread.join().unwrap();
    }
}

#[test]
fn a_pause_outlasts_a_thread_that_waits_for_a_stopped_worker() {
    if std::env::var_os(IS_CHILD).is_some() {
        end_threads_with_rings();
    }
    let folder = tempfile::tempdir().unwrap();
    let child = Process::new(&std::env::current_exe().unwrap(), vec![], folder.path().join("log"))
        .with_variables(&[(IS_CHILD, "1".into())]);
    child.start().unwrap();
    let (done, ended) = mpsc::channel();
    std::thread::spawn(move || {
        for _ in 0..PAUSES {
            child.resume();
            std::thread::sleep(Duration::from_millis(1));
            child.pause();
        }
        let status = std::fs::read_to_string(format!("/proc/{}/status", child.pid().unwrap()));
        done.send(status.unwrap()).unwrap();
    });
    let status = ended.recv_timeout(PATIENCE).expect("a pause never ended");
    assert!(status.contains("T (stopped)"), "{status}");
}
