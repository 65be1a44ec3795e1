# Peers could not stand in for a volume

Found by a model, reading the code. While the object store was away, an id that only a volume indexed got `not_here_yet`, though peers had its round. No answer was wrong.

**Cause.** The first guess was that only a way to check peers' rounds is missing. Two things are. The index is away, so the node does not know which round to ask for. And the disk has header hashes only at the ends of each volume, so a round from the middle is tied to nothing near it.

**Options**. Only the last was built.

| Option | Verdict |
|---|---|
| Count the volume as a hole, and fill it in from peers | It could pass the test, with its 900 rounds, and would fail in use. A volume stands for up to 16 TiB of parts, and an unknown id needs every volume. Filling stops at a quarter of `history_mib`, as [more once filled the disk](old-history-filled-the-disk.md). It would also take that room from the stand-ins that work today. |
| Take a peer's verdict | A peer could then deny a saved transfer. |
| Ask peers for the transfer's receipt | Chosen. A receipt already proves a snapshot, also across a change of keys, so no new check was needed. |

**Fix.** Once a read of a volume has failed, the member asks each peer for the receipts of the ids that it cannot answer, one at a time. It takes one that verifies under its proven manifest, and that names a round of one of its volumes.

No receipt can show that an id was never saved, or that a feed is whole. Only all the rounds can, so those questions still get `not_here_yet`, as is promised for a dead store. So do requests for old receipts, and old double spends.

**Cost.** Two new messages between peers. During an outage, peers learn which ids a member's clients ask about.

**Test.** `peers_stand_in_for_a_volume_while_the_store_is_away` failed before the fix, and now hands over a true receipt and a forged one. `no_answer_is_wrong_while_a_volume_is_away_or_damaged` now wants `saved` where it had waited for `not_here_yet`. `a_peer_stands_in_for_a_volume_from_before_a_change_of_keys` was written with the fix.
