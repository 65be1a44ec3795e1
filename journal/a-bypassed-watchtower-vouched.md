# A watchtower that had been bypassed vouched for a new disk

**Found by** a model tester, reading the code.

**How it showed.** A lone node saved payments without its watchtower, lost its disk, and was started from a file that listed it again. It took the old certificate for its newest, and so would close with it while its peers were away.

**Cause.** A watchtower sees no difference between a member that is down and one that goes on without it. The only disk that knew was lost.

**Fix.** The ledger is the witness. A lone node notes its watchtower's URL in its folder. If a start finds another or none, it owes the ledger a header above every mark that the old one can have.
A new disk then sees more on the ledger than at the watchtower, whose word no longer counts.

| Weighed | Verdict |
|---|---|
| No watchtower vouches | A member with a new disk could never leave vanished peers by itself |
| Only one that has run since its last contact | It misses a bypass for a cut link or lack of fuel |
| Holding nothing until that header is on the ledger | The bypass exists to end a stall, also one for lack of fuel |

**What stays:** a disk that is lost before that `Sync` lands: a block or two, or longer in a flood or with no fuel. The manual says to empty the watchtower's folder then. **Cost:** 65 rounds and one `Sync` for each bypass or new URL.

**Test.** `a_watchtower_that_was_bypassed_does_not_vouch_for_a_new_disk`. `a_bypassed_watchtower_does_not_vouch_before_the_ledger_knows` is expected to fail.

## The first fix spent the reserve

A model tester found, on real processes, that a bypass or a new URL closed the head of a member with no working fuel. The duty was logged as a loss of data, whose header the reserve pays for, and the member then signed nothing.
The number is now in a file of its own, and its `Sync` waits for working fuel. No log format changed. **Test:** `a_bypass_leaves_the_reserve_whole_and_its_sync_waits_for_fuel`.

## Open: a bypass under 0.6.0, or with the upgrade

The same tester lost a saved payment this way. 0.6.0 noted no URL, so no header is owed. A likely fix is to owe one for every folder that has a certificate and no note.
That adds 65 rounds and a `Sync` to each lone node's upgrade. It was not tried, as there was no time left to test upgrades with it. `a_watchtower_that_was_bypassed_at_the_upgrade_does_not_vouch` is expected to fail.
