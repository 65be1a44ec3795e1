# A leader took its own backlog for a cut path

**Found by** a model tester, on real processes. With 5 Mbit/s to a peer and a pause of 10 s, the group handed over three to seven times, and fell ever further behind.

**Cause.** The leader's ping waited behind its own transfers, so the peer counted as silent. A follower's fresh connection got through. Each new
leader then sent the backlog again.

**Fix.** A member tells a group, at most ten times a second, that its transfers are arriving. The wait for a pong counts from the last such word.

| Option | Result |
|---|---|
| Anything heard from the peer shows life | A path that is cut only outwards would never be found while the peer has traffic. |
| Bytes that the socket takes show life | The kernel's buffer hides seconds of them, and a proxy takes bytes that go nowhere. |

A liar can use the word to keep a leader in office, but could stall the head anyway.

**Test.** `a_path_is_not_silent_while_the_peer_gets_its_bytes`.
