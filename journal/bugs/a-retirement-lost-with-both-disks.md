# A retirement that is lost with both disks

**Found by** a model developer, while fixing [the second group](retired-node-made-a-second-group.md). It was reasoned about, and never seen.

Nodes a and b have synced that c is retired, and no peer has been told. If both lose their disks, and their files still list c, it has its seat again.

**It is outside the promises**, which hold while at most one node has lost data at a time. A node that has lost its disk starts only on its mate's greeting, and takes the retired names from that. So two losses in turn lose nothing.

**No saved payment rests on it.** Every later leader has the retirement. It tells each peer at once, and at the start of each link, and a peer logs that before any round that follows on the link. So if no peer has it,
no round has been signed since. A new node that has started has it too. All that is left is then as it was before the order, and the group recovers as after any loss of two disks.

**No fix exists** but to wait for a third disk. That would be a peer's, and the order is needed most when the group has no leader to reach one.

**Test.** `it_outlasts_the_loss_of_both_disks_in_turn_though_no_peer_was_told` shows the edge of the promise.
