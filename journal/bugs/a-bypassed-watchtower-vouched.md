# A watchtower that had been bypassed vouched for a new disk

**Found by** a model tester, reading the code.

**How it showed.** A lone node saved payments without its watchtower, lost its disk, and was started from a file that listed it again. It took the old certificate for its newest, and so would close with it while its peers were away.

**Cause.** A watchtower sees no difference between a member that is down and one that goes on without it. The only disk that knew was lost.

**First fix, since removed.** The ledger is the witness. A lone node notes its watchtower's URL in its folder. If a start finds another or none, it owes the ledger a header above every mark that the old one can have.
A new disk then sees more on the ledger than at the watchtower, whose word no longer counts.

| Weighed | Verdict |
|---|---|
| No watchtower vouches | A member with a new disk could never leave vanished peers by itself |
| Only one that has run since its last contact | It misses a bypass for a cut link or lack of fuel |
| Holding nothing until that header is on the ledger | The bypass exists to end a stall, also one for lack of fuel |

It missed a disk that is lost before that `Sync` lands, and cost 65 rounds and one `Sync` for each bypass or new URL.

## The first fix spent the reserve

A model tester found, on real processes, that a bypass or a new URL closed the head of a member with no working fuel. The duty was logged as a loss of data, whose header the reserve pays for, and the member then signed nothing.
The number is now in a file of its own, and its `Sync` waits for working fuel.

## The fix: no watchtower vouches

The same tester lost a saved payment after a bypass with the upgrade, as 0.6.0 noted no URL. A flood that kept the `Sync` out did the same.

**The rule.** A new disk sees its watchtower and the ledger. Both look the same after a bypass as after none, unless every hold in a bypass waits for the ledger.
So a watchtower shows only that the head got at least so far. A node's doubt now ends only when every peer has been heard, as in a group.

| Weighed | Verdict |
|---|---|
| Owing a header for every folder with no note | It misses the flood, and a disk that is lost before 0.7.0 first runs |
| Also holding nothing until it lands, and marking a watchtower's state from 0.6.0 | Three mechanisms, and a bypass would no longer end a stall in a flood or with no fuel |
| No watchtower vouches | Chosen. It also covers a watchtower on an old disk. It removes two files, the guard's second kind of `Sync`, and the muting of the watchtower |

**Cost.** A lone node on a new, copied or just upgraded folder, one of whose peers stays away, closes only on its operator's order, also with a watchtower.
It still gets that watchtower's certificate, and contests and settles by itself. A bypass costs no rounds and no fuel.

**Tests.** `a_watchtower_that_was_bypassed_does_not_vouch_for_a_new_disk` now takes the steps of the upgrade's case, as no note is kept.
`a_bypassed_watchtower_does_not_vouch_while_the_ledger_takes_no_header` is the flood's. Both were expected to fail before.
`its_watchtower_does_not_vouch_for_it_and_its_operator_can_still_close` replaces a test of the old rule.
