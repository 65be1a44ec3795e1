# A listing hid entries that were older than history

**Found by** the simulator, on seed 522,790. That seed still fails.

**How it showed.** History was gone up to a moment ago. A member left the first wallet's entry out of the second one's listing, so the second's sweep did not stop the first. One cancelled an id, and the other paid it.

**Cause.** A listing is checked against history, and nothing that was left showed that entry. When it was then spent, a wallet that read every round excused that too.

**Partly fixed.** A spend of an entry that neither history nor the listing had now counts as a false listing, and the wallet sweeps again. The two can still both pay until one has read the other's transfer, which takes half a second at an honest member.

| Option | Verdict |
|---|---|
| Check the listing against a header | Headers have only owners' totals. The second wallet sees just what it would if the entry did not exist. |
| Read the feed to its end before each payment | The two can still sign at the same moment. |
| Pay nothing for an hour after the gap's end | Sound, as a service pays only for an hour after its sweep. But one member that lacks recent history, or says so, would stop a new journal for that long. Not built. |

So members that keep a few hours of history, of which one is honest and listed, rule it out.

**Tests.** `crates/sim/src/wallets/tests/hidden.rs`, with the known issue.
