//! Every time that a member waits for, in one table. None bears on safety: the lease, which does,
//! counts in blocks. Those that an operator can set are in [`Tuning`](crate::Tuning).

use std::time::Duration;

use backon::{BackoffBuilder, ExponentialBuilder};

/// A wait that doubles with each failure, up to 32 times the first. It has no jitter, as the
/// simulator must repeat a run.
pub fn backed_off_us(first_us: u64, failures: usize) -> u64 {
    // Counted in whole seconds, which `backon`'s floats keep exact.
    let factors =
        ExponentialBuilder::new().with_min_delay(Duration::from_secs(1)).with_max_times(6);
    first_us * factors.build().take(failures + 1).last().map_or(1, |factor| factor.as_secs())
}

// Rounds

/// A group's leader whose work has stood still for this long is replaced.
pub const STUCK_US: u64 = 2_000_000;
/// How often a long round is looked at for progress.
pub const STEPS_LOOK_US: u64 = STUCK_US / 8;
/// While rounds run, all else looks at what they have changed this often.
pub const CHORES_GAP_US: u64 = 10_000;
/// With nothing to do, a member still looks around this often.
pub const LONGEST_SLEEP_US: u64 = 10_000_000;

// Links

pub const IDLE_PING_US: u64 = 4_000_000;
/// In a stall, a dead link is worth finding quickly.
pub const STALLED_PING_US: u64 = 1_500_000;
pub const EARLY_PING_US: u64 = 250_000;
pub const GROUP_PING_US: u64 = 20_000;
/// A peer that owes something, and has said nothing for this long, is pinged.
pub const QUIET_US: u64 = 200_000;
/// For the pong, on top of the link's round trip.
pub const PONG_US: u64 = 200_000;
/// How often a member tells a group that its transfers are arriving.
pub const HEARING_US: u64 = PONG_US / 2;
/// Longer than the waits between two dials.
pub const UNLINKED_US: u64 = 2_000_000;
/// How long a call from a node that does not lead may last.
pub const CALL_US: u64 = OFFER_TIMEOUT_US;
/// A liar can make up proofs against its own processes, and each would cost a write.
pub const PROOFS_GAP_US: u64 = 1_000_000;
pub const KNOCK_GAP_US: u64 = 1_000_000;

// Stalls and closes

/// Work that has waited this long is reported as a stall.
pub const STALL_US: u64 = 1_000_000;
/// A step that has kept failing for this long is an obstacle, until it has not failed for that long.
pub const LASTING_TROUBLE_US: u64 = 5_000_000;
pub const FORGOTTEN_TROUBLE_US: u64 = 120_000_000;
/// In a slow head, a stall that is shorter than this is shown as more of the same.
pub const BRIEF_STALL_US: u64 = 5_000_000;
/// A member that has not looked at a stall for this long was paused, or had no leader.
pub const ABSENT_US: u64 = 5_000_000;
/// After an outage, however short blocks are. A dial that is under way, at the ledger or at a peer,
/// can take 10 s to fail, and the next one begins within 3 s.
pub const RECONNECT_US: u64 = 13_000_000;
/// For a vote, on top of the time that it takes to cross the network.
pub const PATIENCE_US: u64 = 200_000;
/// Peers get this long, or a quarter of a block if less, to offer a higher certificate to close with.
pub const CLOSE_GRACE_US: u64 = 200_000;
/// How long after a final `Settle` clients wait for this member to obtain the final snapshot.
pub const SETTLE_PATIENCE_US: u64 = 10_000_000;

// Clients

/// Transfers wait this long for a load of the state. Only a disk that hangs takes longer.
pub const LONGEST_LOAD_US: u64 = 30_000_000;
/// A ping may have been lost with its link.
pub const PING_AGAIN_US: u64 = 100_000;
/// A look-up is tried this often while its history is being downloaded.
pub const DOWNLOAD_LOOK_US: u64 = 20_000;
/// History is asked this often about a transfer that it cannot decide yet.
pub const ASK_AGAIN_US: u64 = 500_000;
/// A transfer that lacks an input, and has waited this long for a round, is looked up in history.
pub const LOOK_UP_AFTER_US: u64 = 50_000;
/// Logged transfers that fail are screened again at most this often, and later by this for each.
pub const REVIEW_GAP_US: u64 = 20_000;
pub const REVIEW_SHARE_US: u64 = 50;
/// Longer than a ping takes across the world.
pub const ROUND_AFTER_US: u64 = 500_000;

// Fetching

/// While replies come this soon, more are asked for at once. None is asked for twice any sooner.
pub const PROMPT_REPLY_US: u64 = 400_000;
/// A source that takes longer over a reply is passed over, while there are others.
pub const SLOW_REPLY_US: u64 = 1_000_000;
pub const FETCH_TIMEOUT_US: u64 = 3_000_000;
/// A peer whose bytes keep coming is asked for the same again only after this long.
pub const LOST_REPLY_US: u64 = 120_000_000;
pub const NEXT_SOURCE_US: u64 = 20_000;
pub const OFFER_TIMEOUT_US: u64 = 60_000_000;
/// Leaves the links, the disk and the cores to the head between two offers: at least this long, and
/// as long as it took to take the last in.
pub const OFFER_GAP_US: u64 = 4_000;
pub const SHORTEST_REST_US: u64 = 200_000;
pub const LONGEST_REST_US: u64 = 60_000_000;
/// Readers find damage without telling the member, so it looks this often while it is awake.
pub const LOOK_GAP_US: u64 = 1_000_000;
/// A mate may have filed more skipped transfers, or its reply may have been lost.
pub const SKIPPED_GAP_US: u64 = 3_000_000;

// The disk

/// A disk has hung once this many looks, this far apart, have found no more records synced.
/// Counting looks, not time, keeps a member that was itself paused from blaming its disk.
pub const HUNG_LOOKS: u32 = 5;
pub const HUNG_LOOK_US: u64 = 1_000_000;
/// A sound disk takes a tenth of this. After a longer sync the disk counts as slow, for this long.
pub const SLOW_SYNC_US: u64 = 10_000;
pub const SLOW_DISK_US: u64 = 5_000_000;
/// Writing a checkpoint's pieces more often would slow the log's syncs.
pub const WRITE_GAP_US: u64 = 15_000;
/// The first wait after an error that may pass.
pub const DISK_RETRY_US: u64 = 250_000;
/// Trying a checkpoint again means loading the state anew.
pub const CHECKPOINT_RETRY_US: u64 = 5_000_000;
/// Often, so that each has little to write.
pub const UPKEEP_GAP_US: u64 = 20_000;

const _: () = {
    assert!(QUIET_US + PONG_US < STALL_US, "a cut path is found before it is a stall");
    assert!(PATIENCE_US < STALL_US, "a peer is reminded before it is named");
    assert!(SLOW_REPLY_US < FETCH_TIMEOUT_US, "a slow reply is still used");
};

#[test]
fn a_wait_doubles_five_times() {
    let waits = [0, 1, 2, 5, 6, 1_000].map(|failures| backed_off_us(150_001, failures));
    assert_eq!(waits, [1, 2, 4, 32, 32, 32].map(|factor| factor * 150_001));
}
