# Catching up over a slow link fetched each reply many times

**Found by** a model tester as a lead, and then shown on real processes by a model developer.

**How it showed.** At 150 KB/s, a wiped member had received 23 MB after 160 s, and was still recovering. With the fix it took 10 MB and under 80 s.

**Cause.** Each time-out sent the same request again, and the peer answered every one. Those copies queued ahead of the next reply, whose request then timed out in turn.

**Fix.** While a long message is arriving from a peer, an unanswered request is not sent to it again, for up to two minutes. Its turn still ends on time, so a liar's trickle keeps nobody from another source.

**Cost.** None known. With several peers, each is still asked once for the same reply.

**Test.** `a_peer_is_not_asked_again_for_a_reply_that_is_still_on_its_way`, which failed before.

## Groups, and closed heads

Requests to mates and in calls are now remembered too; see [the later entry](one-gateway-hid-the-others.md). This is how it stood before.

**Found by** a model tester, on real processes. At 1 Mbit/s, a group on empty disks moved over 50 MB in 7 minutes to fetch 5.2 MB of a closed head. A lone node moved 13 to 16 MB.
At 4 Mbit/s a wiped follower was sent 48 MB for about 16. With two wiped under load, the head stalled for over a minute. Every run ended right, and at 20 Mbit/s nothing came twice.

**Causes.** `CatchUp::ask` remembers a request only on a voter's link to a peer. To a mate, or in a call, each time-out asks again while the earlier replies still share the line.
The tester also saw the peer drop a sound link, with "no connection for bulk data". By the code, `fill_history` asks between two time-outs, and the wish for a second connection waits behind the long reply for over its 10 s.

**Why it stays.** No fix was tried. A mate or a called peer may drop a request, so silence must still lead to another one. Telling the two apart needs signs of life from calls,
and from a mate's link on which the log's entries arrive too. A mistake there would stop a catch-up on a fast link, which is worse than a slow one on a slow link.

**Test.** `a_mate_is_not_asked_again_for_a_reply_that_is_still_on_its_way` is expected to fail. Calls and the dropped link have no test.
