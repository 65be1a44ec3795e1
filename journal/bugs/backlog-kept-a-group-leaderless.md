# A backlog kept a group without a leader

**Found by** a model tester, on real processes. With 45 MB `pending` and links of 100 Mbit/s, one restart of the leader left three sound nodes
electing for ever. Only a leader could have drained the backlog.

**Cause.** A follower joins each leader with an image, and that repeated all that was `pending`, in one message. Pings waited behind it, so
the leader resigned after 2 s, and the follower dropped the link after 3. The next leader began again.

**Fix.**
- A follower names the `pending` chunks that it has, and the image only names them too. After a plain election it has a few kilobytes.
- The chunks and rounds that it lacks go ahead in portions of a mebibyte, each on request. It keeps them in memory, also across an election.
- The bytes of a message that is still arriving keep the link and the term alive, at both ends. So do a follower's calls and joins.

| Option | Result |
|---|---|
| Log each portion at once, as for certified rounds | Unsafe. The log would differ from the position that it claims, and could offer a chunk that no leader committed. |
| One hash of the whole list | One chunk's difference would cost all of it. |
| Portions until nothing is lacking | Need not end under load. So only what was lacking at first goes ahead, and the image has what came since. |
| Longer time-outs | Any length is too short for some link, and delays every real failover. |

A node that a pair shuts out gives no sign of life, or it could keep in office a leader that can commit nothing.

**Cost.** Both ends hash the backlog for each join. A far follower needs one round trip for each mebibyte.

**Tests.** `group_backlogs.rs` in the simulator, which now has narrow links. Each of the three parts has a test that fails without it.
