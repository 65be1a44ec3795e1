# A listing hid entries that were older than history

**Found by** the simulator, on seed 522,790. That seed still fails.

**How it showed.** History was gone up to a moment ago. A member left the first wallet's entry out of the second one's listing, so the second's sweep did not stop the first. One cancelled an id, and the other paid it.

**Cause.** A listing is checked against history, and nothing that was left showed that entry. When it was then spent, a wallet that read every round excused that too.

**Partly fixed.** A spend of an entry that neither history nor the listing had now counts as a false listing, and the wallet sweeps again. The two can still both pay until one has read the other's transfer, which takes half a second at an honest member.

| Option | Verdict |
|---|---|
| Check the listing against a header | Headers have only owners' totals. The second wallet sees just what it would if the entry did not exist. |
| Read the feed to its end before each payment | The two can still sign at the same moment. |
| Pay nothing for an hour after a gap is seen, at another firm's member | Built, and dropped: see below. |
| Take the listings of all members | It helps only if one is honest, and that one's history already shows the entry. |

**The wait was tried,** as a service pays only for an hour after its sweep. It mended the first scripted story, but not the seed, and it is not sound. The member can hold back a payment that is already signed,
and pass it on after any wait: a transfer's last valid height rests on that member's word too. The second story pays twice with the wait in place.
It also stopped wallets that nobody lied to, for an hour: 18 of 3,000 seeds broke W3, and eight process tests got no payment or feed in time.

**Why nothing simpler exists.** Until one reads the other's transfer, each wallet sees just what it would alone, with an honest member. In that world each must pay. They share no entry that both must spend, and the head knows nothing of ids.
So the second must outwait all that the first may have signed. That needs every payer, also commands and those of 0.6.0, to bind its transfers to a proven height soon after its sweep,
and any wallet with a fresh gap to stand still for an hour and 180 blocks. It was not built.

Members that keep a few hours of history, of which one is honest and listed, rule it out.

**Tests.** `crates/sim/src/wallets/tests/hidden.rs`, with both stories as known issues.
