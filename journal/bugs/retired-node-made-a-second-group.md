# A retired node made a second group

**Found by** a model tester, on real processes. It had been half of a pair, and its partner came back on a backup of that time. The two elected a
leader beside the real group, and served reads that were behind saved payments.

**Cause.** Only the nodes of a group knew of a retirement, and neither of these two could reach one that did.

**Fix.** A leader tells every peer the retired names, each signed with the member's key. Peers log them, and open each greeting and each
[call](calls-to-peers.md) with them. A leader serves nothing until every peer has greeted it, so one honest peer that remembers is enough. A peer
cannot make one up, and keeps at most 128 for each member.

A node that started on its partner's word alone starts again when it hears that this partner is retired. Without that it went on beside the third
node, having never asked that what it had forgotten. The test showed this, when the news came from the retired node itself.

Keeping the names in peers' memory only would have left the bug to any restart of a peer.

**What remains.** If the group lost two disks, and no leader had told a peer, the retirement is gone with them. [That is outside the promises](a-retirement-lost-with-both-disks.md).

**Cost.** A group that is rebuilt from nothing cannot use a name again that it once retired.

**Tests.** `peers_remember_a_retirement_and_no_second_group_serves`, which fails if peers are not told or do not log it. The simulator's operator
no longer retires old names again after a rebuild.
