//! When the process may take huge pages.
//!
//! They make a large state a fifth quicker to run rounds on. But taking one can stop a thread for
//! 12 ms on a virtual machine, and a small process would waste most of each. So the allocator asks
//! for them everywhere, and the kernel is told when to grant that. Those that it has granted stay.
//! See `journal/decisions/a-cheaper-peak.md`.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const SYSTEM_SETTING: &str = "/sys/kernel/mm/transparent_hugepage/enabled";

/// A system that gives them to all processes, or to none, keeps its way.
static IS_OURS_TO_DECIDE: AtomicBool = AtomicBool::new(false);
static ARE_ALLOWED: AtomicBool = AtomicBool::new(true);

/// Forbids them. A process calls this before it allocates much.
pub fn start() {
    let is_ours = std::fs::read_to_string(SYSTEM_SETTING).is_ok_and(|it| it.contains("[madvise]"));
    IS_OURS_TO_DECIDE.store(is_ours, Relaxed);
    allow(false);
}

pub fn allow(are_allowed: bool) {
    if IS_OURS_TO_DECIDE.load(Relaxed) && ARE_ALLOWED.swap(are_allowed, Relaxed) != are_allowed {
        // Only speed and memory depend on it.
        let _ = rustix::thread::disable_transparent_huge_pages(!are_allowed);
    }
}
