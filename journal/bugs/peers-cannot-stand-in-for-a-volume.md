# Peers cannot stand in for a volume

**Open.** Found by a model, reading the code. While the object store is away, an id that only a volume indexes gets `not_here_yet`, though peers have its round. No answer is wrong, and another member can answer.

**Cause.** The first guess was that only a way to check peers' rounds is missing. Two things are. The index is away, so the node does not know which round to ask for. And the disk has header hashes only at the ends of each volume, so a round from the middle is tied to nothing near it.

**Options**, all judged from the code. None was built.

| Option | Verdict |
|---|---|
| Count the volume as a hole, and fill it in from peers | It could pass the test, with its 900 rounds, and would fail in use. A volume stands for up to 16 TiB of parts, and an unknown id needs every volume. Filling stops at a quarter of `history_mib`, as [more once filled the disk](old-history-filled-the-disk.md). It would also take that room from the stand-ins that work today. |
| Take a peer's verdict | A peer could then deny a saved transfer. |
| Ask peers in which round the id is, and check that round by a certificate | Right for a transfer that was saved, as a false hint costs one fetch. It needs a new message between peers, and a path down from a later header if keys have changed since. An id that the head never saw still needs the store. |

**Test.** `peers_stand_in_for_a_volume_while_the_store_is_away` is expected to fail.
