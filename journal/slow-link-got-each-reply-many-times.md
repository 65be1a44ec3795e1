# Catching up over a slow link fetched each reply many times

**Found by** a model tester as a lead, and then shown on real processes by a model developer.

**How it showed.** At 150 KB/s, a wiped member had received 23 MB after 160 s, and was still recovering. With the fix it took 10 MB and under 80 s.

**Cause.** Each time-out sent the same request again, and the peer answered every one. Those copies queued ahead of the next reply, whose request then timed out in turn.

**Fix.** While a long message is arriving from a peer, an unanswered request is not sent to it again, for up to two minutes. Its turn still ends on time, so a liar's trickle keeps nobody from another source.

**Cost.** None known. With several peers, each is still asked once for the same reply.

**Test.** `a_peer_is_not_asked_again_for_a_reply_that_is_still_on_its_way`, which failed before.
