# Empty frames starved a node's other clients

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** A token with `requests_per_s = 100` sent empty pongs on 200 WebSockets. Another token's payments went from 5 ms to 23 s, and the node lost the ledger.

**Cause.** Only transfers were charged. And frames that were already read used none of the runtime's budget, so one poll parsed hundreds of thousands.

**Fix.** Every frame that brings no transfer is paid for from an allowance of its token's, before the socket is read again. Each message also yields to the runtime in turn.

| Option | Verdict |
|---|---|
| Charge control frames where they come up | Not enough: the library joins a message's pieces out of sight, and empty ones cost as much |
| Charge all bytes that are not transfers | A sound frame of 1 MiB is owed for until it ends, so each socket would get that much free |
| Refuse short pieces | They are lawful |
| **Read frame headers under the library, and charge short pieces there** | Chosen. It needs our own upgrade in place of the web framework's |
| Take it from the token's requests | Its own polling could then hold up a socket behind one ping |

A long idle message first counted once for each 512 bytes. A second model tester showed that one burst over `transfers_per_s` then stopped a socket for minutes, so it is 64 KiB.

**Cost.** Each frame's header is parsed twice.

**Tests.** `idle_frames_are_read_only_at_their_tokens_rate` tries six kinds of frame. `a_transfer_behind_idle_frames_is_not_dropped` shows that they only slow it.
