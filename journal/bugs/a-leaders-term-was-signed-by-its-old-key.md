# A leader's term was signed by its old key

Found by a model tester, on real processes.

**How it showed.** A group replaced its head key, and then lost all three disks. It never linked to its peer again, and the head closed.

**Cause.** After the turn, the leader went on showing the incarnation that the old key had signed. The peer later handed that back as proof of a higher term, and the group took the peer for a liar.

**Fix.** The leader signs its term anew at a turn. Peers forget what they knew of a member whose key changes, so they see no rival in it.

**Cost.** None.

**Test.** `a_group_that_then_loses_all_its_disks_recovers_from_its_peer`, which failed before the fix. [A turn can now bring an election](an-old-head-key-stayed-in-its-group.md), which would hide this bug in that run.
