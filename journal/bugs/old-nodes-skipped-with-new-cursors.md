# A node that was not upgraded yet skipped payments, given a new cursor

**Found by** the promise checker, in an upgrade of real processes under load, and separately by a model tester. It was never in a release.

**How it showed.** A reader took one page of a feed from an upgraded node, and the next from one that was not. The rest of a snapshot
was missing, with no error. A reader that lists all three nodes of a group does that in any upgrade.

**Cause.** The head's mark was in the upper half of the cursor's 64-bit position. To an older node that is a position past all of the snapshot's items.

| Option | Verdict |
|---|---|
| Write the start of a snapshot as the end of the one before | Mends `next` after a whole page, and no item's cursor |
| Mark only snapshots that no old node can have | Members would disagree on an item's cursor |
| A third number | Breaks the documented form |
| **Put the mark above bit 64** | Chosen. An older node cannot read the number, and answers 400 |

**Cost.** The position is no longer exact as a float, and does not fit 64 bits. The wallet and `statement` of 0.6.0 read it as that, so they fail with a new node until they are upgraded.

The tester also saw that an unmarked cursor ahead of a stalled head got its empty page at once. That now waits for `wait_ms`.

**Tests.** `a_node_of_the_last_release_refuses_a_new_cursor` and `a_reader_waits_with_an_old_cursor_that_is_ahead_of_a_stalled_head`.
