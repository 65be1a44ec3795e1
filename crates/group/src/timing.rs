//! Every time that a group waits for, in one table. None bears on safety.

use headwater_head::STUCK_US;

// Heartbeats

/// Waking for beats is most of what an idle node costs, and a busy one does not notice it.
pub const IDLE_GAP_US: u64 = 100_000;
pub const BUSY_GAP_US: u64 = 20_000;
/// A beat that is late is looked for this often.
pub const LOOK_US: u64 = 50_000;
/// How often the main loop lets the beats go on.
pub const RENEWAL_US: u64 = STUCK_US / 8;
/// Pings share the link with entries, so their answers show that replication is not stuck.
pub const PING_US: u64 = 1_000_000;
/// How long a leader goes on when no follower echoes its beats, or says anything else.
pub const LONELY_US: u64 = 400_000;

// Elections

/// A follower that has heard its leader this recently helps nobody to replace it.
pub const LOYALTY_US: u64 = 150_000;
/// A little longer, so that the other follower's loyalty has ended too.
pub const SILENCE_US: u64 = 160_000;
/// Nodes stand one after another, so that votes are seldom split.
pub const TURN_US: u64 = 10_000;
/// A node that could not lead well lets the others try first.
pub const RELUCTANCE_US: u64 = 300_000;
pub const STAND_AGAIN_US: u64 = 10_000;
pub const ELECTION_US: u64 = 150_000;
/// A node that wakes this late was held up itself, and has news to read before it judges others.
pub const OVERSLEPT_US: u64 = 20_000;

// Handing over

/// A follower that has not taken over by then is given up on.
pub const HAND_OVER_US: u64 = 500_000;
/// A write that trails a follower's by less than this shows a sound disk.
pub const SLOW_WRITE_US: u64 = 50_000;
/// Slow writes in a row may hold the head up for this long in all.
pub const SLOW_DISK_US: u64 = 250_000;
/// Shorter waits count from this length on. They are forgiven at a third of the rate at which time
/// passes, and may add up to this much.
pub const SLUGGISH_WRITE_US: u64 = 4_000;
pub const SLUGGISH_DISK_US: u64 = 700_000;
/// Only a leader can compare itself with another node, so the finding lapses.
pub const SLOW_MEMORY_US: u64 = 30_000_000;
/// Some troubles reach all three nodes at nearly the same time, or pass by themselves.
pub const PASSING_TROUBLE_US: u64 = 500_000;
/// A peer that was only held up answers its follower and its leader at about the same time.
pub const LATE_PONG_US: u64 = 100_000;
pub const LONGEST_PROBE_US: u64 = 1_000_000;
pub const PROBE_AGAIN_US: u64 = 2_000_000;
/// A peer counts as reached for this long, so that no gap opens between two probes.
pub const REACHED_US: u64 = 2 * PROBE_AGAIN_US;
/// While its leader has lost no peer, a follower tries its paths this often, and trusts one so long.
pub const ROUTINE_PROBE_US: u64 = 8_000_000;
pub const PATH_US: u64 = 15_000_000;
/// While no work waits, a node hands over for a peer again only after this long, and then twice that.
pub const IDLE_TURN_US: u64 = 1_000_000;
/// In a stall, a new leader gets this long to find out whether it does better.
pub const TURN_LENGTH_US: u64 = 3_000_000;

// Auditions

/// Under traffic, a leader pings its followers this often, and takes the mean over each period.
pub const LAG_PING_US: u64 = 20_000;
pub const LAG_PERIOD_US: u64 = 300_000;
/// A mean this far above the best round trip is late.
pub const LAGGING_US: u64 = 10_000;
/// Four of the periods in which Linux enforces a limit on processor time.
pub const AUDITION_US: u64 = 400_000;
pub const AUDITION_AGAIN_US: u64 = 10_000_000;
/// If only one peer's messages are late, it is likelier that its own link is full.
pub const AUDITION_WITH_ONE_PEER_AGAIN_US: u64 = 60_000_000;

// Mates

pub const JOIN_AGAIN_US: u64 = 20_000;
/// A node that is back sooner is never out. While it is, the loss of another stops the group.
pub const AWAY_US: u64 = 500_000;
/// Likewise for a node whose disk syncs nothing of what both others have.
pub const HUNG_DISK_US: u64 = 5_000_000;
/// How long an operator waits for a second disk to have a retirement.
pub const RETIRING_US: u64 = 5_000_000;
pub const HEALTH_US: u64 = 500_000;
/// Two nodes under one name take each other's link several times a second.
pub const TWIN_MEMORY_US: u64 = 10_000_000;
/// A node looks at least as often as it reports. After a longer gap it was held up itself.
pub const UNCOUNTED_GAP_US: u64 = 4 * HEALTH_US;
/// A node that gets no entries for this long is sent its mates' certificates.
pub const ADRIFT_US: u64 = 1_000_000;
pub const STATUS_US: u64 = 500_000;
/// A node trails if it lacks what another had this long ago. Its report may be 500 ms old.
pub const TRAILING_US: u64 = 1_500_000;
/// The shell asks a watchtower each second.
pub const TOWER_SILENCE_US: u64 = 5_000_000;

// Relaying entries

/// A follower waits at least this long for the other to pass a small entry on, and at most that long.
pub const LATE_RELAY_US: u64 = 30_000;
pub const LONGEST_RELAY_US: u64 = 1_000_000;
/// After that its leader sends to both for this long, and each further time for twice as long.
pub const RELAY_AGAIN_US: u64 = 250_000;

// Clients' calls

/// A leader that has answered this recently is working through this node's transfers.
pub const WORKING_US: u64 = 1_500_000;
/// However hard that leader works, a call's deadline moves no further than this.
pub const LONGEST_HOLD_US: u64 = 30_000_000;
/// After a read's time is up, this node's own history gets this long to answer it.
pub const LAST_TRY_US: u64 = 500_000;
/// How long a node with more history than the leader's gets to look in it.
pub const RECALL_US: u64 = 2_000_000;
/// A node that was retired in its absence hears of no leader, nor of that until it reaches a mate.
pub const LONGEST_ALONE_US: u64 = 30_000_000;
/// Orders that are given at two nodes within one round trip, and at most this, count as given at once.
pub const USUAL_TRIP_US: u64 = 100_000;

const _: () = {
    assert!(IDLE_GAP_US < LOYALTY_US && LOYALTY_US < SILENCE_US, "a live leader is not deposed");
    assert!(PING_US < STUCK_US, "an idle leader does not count as stuck");
    assert!(HEALTH_US < TRAILING_US, "an old report does not count as lag");
};
