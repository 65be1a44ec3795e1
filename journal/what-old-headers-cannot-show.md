# What headers cannot show

**Found by** earlier work, which listed these as limits. We tried each again.

## Three clock faults

| Fault | Outcome |
|---|---|
| Version 1 clocks behind, so that time stood still | Fixed. Equal times over 20 blocks or more are doubtful, up to the next time. The test is `a_version_1_time_that_stood_still_makes_no_period_miss_a_snapshot`, in `crates/reconcile`. |
| A head's first stamp is wrong | Open. Behind by a day, it leaves the same headers as a sound head whose ledger paused for a day, and two statements must join across such a pause. `known_issues::a_first_stamp_that_is_behind_is_doubted` shows it. |
| Version 1 clocks that stay wrong for longer than they are wrong by | Open. The stamps then rise at the ledger's pace, and only the stretch at one end shows anything. |

The ledger's height is the only second clock, and its blocks have no time. A fix needs that, or a header that has it.

## Version 1 history from one peer

No fix exists. A version 1 header signs the transfers' ids and the members' totals, and an id covers neither witnesses nor the addresses that paid. Two records that
differ only in which of one owner's accounts paid match the same signatures. Running all transfers again from snapshot 1 tells them apart, as `archive verify` does, but
filling in goes from the newest round down, and the older ones may be gone. Refusing what only one peer has would lose all version 1 history in a head of two.
`sync::filling::tests::known_issues` in `crates/head` shows it.
