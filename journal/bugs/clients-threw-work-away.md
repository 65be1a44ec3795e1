# Clients threw the same work away for ever

**Found by** two model testers, on real processes.

| What happened | Cause | Fix |
|---|---|---|
| A feed never got past a round of 12 MiB on a link of 2 Mbit/s | A whole reply had 30 s, however steadily it came. | A body earns time as it arrives: a second for 16 kB, and at most 30 s ahead. |
| Under a rate limit, a feed never advanced, and `statement` and `pay --id` failed | One 429 threw away all that a page or a search had proven. | A read waits the limit out, at the request that got it. After any other passing error, a feed gives what it has proven. |
| `deliver` never reached its second URL | It left the node that it had asked last, which was the honest one that it had asked for a liar's proof. | It leaves the node that gave the answer. So do the feeds. |

Timing only the gaps would let a member hold a call with a byte now and then, hence the least rate. A first version in Python counted all bytes, and an existing test showed that endless headers then held a call for ever. Only the body counts.

**Cost.** A call with no deadline can last as long as its largest reply takes at 16 kB/s. A read under a rate limit fails after 30 s, where it failed at once. The overview still fails at once, as it shows that error.

**Test.** "A reply is given up only when it hardly moves" and "a rate limit only slows a proof", for each library. "A liar is left though another node was asked for its proof".
