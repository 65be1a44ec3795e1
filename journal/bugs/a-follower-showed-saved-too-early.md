# A follower showed `saved` one sync early

**Found by** a model developer, reading the code after [the same fault in a lone node](saved-needs-peers-after-a-crash.md), and shown in the simulator. A follower's status and streams showed a snapshot as saved.
After a power cut of the whole group it showed the one before, and needed its peers to get further.

**Cause.** It took the holds from its leader's entry as that arrived, which is before either node has synced it.

**Fix.** Its member gets a set of holds once this node's disk has it. A new leader takes them from its log, which is committed by then.

**Not chosen.** Waiting for a majority as well: followers learn of no commits, and each round would need one more message. The snapshot is saved either way, and this node can show that alone.

**Also read,** for anything that leaves before its write: a retirement's reply and greeting, postponements, each way to a close, refusals, look-ups at a mate, shared certificates, images and portions.
A leader tells peers of a retirement before its own sync, which can only keep an order that was given. Slack went by history that was still in memory, and [now goes by the disk](a-move-lost-history-below-a-gap.md) too.

**A wrong guess.** A leader that is deposed between counting the holds and logging them seemed never to tell of them. It does, once its own disk has them.

**Test.** `a_follower_shows_as_saved_only_what_its_own_disk_shows_after_a_power_cut`, with a mutant.

**Cost.** A follower's streams and barriers wait for one more sync of its own disk. Answers to transfers come from the leader, and do not.
