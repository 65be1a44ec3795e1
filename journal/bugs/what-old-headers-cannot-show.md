# What headers cannot show

**Found by** earlier work, which listed these as limits. We tried each again.

## Three clock faults

| Fault | Outcome |
|---|---|
| Version 1 clocks behind, so that time stood still | Fixed. Equal times over 20 blocks or more are doubtful, up to the next time. The test is `a_version_1_time_that_stood_still_makes_no_period_miss_a_snapshot`, in `crates/reconcile`. |
| Version 1 clocks that stay wrong for longer than they are wrong by | Fixed. The stamps between rise at the ledger's pace, but one end is a standstill that no stall explains, and the other a leap. Probes at 1, 2, 4 and more snapshots each way find both. The test is `version_1_clocks_that_stay_wrong_are_doubted`. |
| Clocks that are behind from the head's start | Fixed for a leap of over 30 days that is also longer than the head's age, as unset clocks give. The test is `a_first_stamp_that_is_behind_is_doubted`. |

No rule can get the smaller errors right. Take head A, whose clocks are a day behind for its first snapshot, and head B, which began a day earlier with sound clocks
and whose ledger then paused for a day. Their headers are the same, as blocks have no time. A's statement for the second day must have snapshot 1, and B's must not.
We chose B below 30 days: a development ledger that is stopped for a weekend is far more common. `known_issues::a_first_stamp_that_is_a_day_behind_is_doubted` shows A.

A second model looked for a refusal. A live member knows no more than the headers, as its present time and height are the same in A and B too. And clocks may stay behind for any
number of snapshots, so every pause of the ledger could be the moment when they were put right. One weekend's pause would then refuse all earlier periods, for good.

## One rule in place of those guesses

We took that refusal after all, since choosing B gave head A a wrong statement, and a refusal costs B only one snapshot number, which the message names.
Each old snapshot has two times: its stamp, and the blocks counted back from the first sure time. An end of a period stands only if both agree on it. That replaced the five detectors above,
and their three excuses for stalls and lost links, in under 40% of the lines. What we gave up is that periods met silently in a stall, or before a pause, of a head before 0.8.0.

Counting back with one pace does not work: a ledger that is 2% slow is a week out after a year. A margin in proportion hides a day's error instead. So the search halves the stretch that disagrees most, 256 times at most,
and adds up only the leaps that it finds. Clocks that were equally wrong throughout an archive which has no later snapshot still leave no trace.

## Version 1 history from one peer

No fix exists. A version 1 header signs the transfers' ids, each member's total and one total for all other owners, and an id covers neither witnesses nor the addresses that paid. Two records that
differ only in which of one owner's accounts paid, or which outside owner, match the same signatures. Running all transfers again from snapshot 1 tells them apart, as `archive verify` does, but
filling in goes from the newest round down, and the older ones may be gone. Refusing what only one peer has would lose all version 1 history in a head of two.
A second model checked this argument. The older rounds would be enough where they are at hand, since an input's id names the output that made it. But the one peer
that has the round may be the one source of those too, and can say that it lacks them. So a replay would stop only a peer that lies and then hands over the proof.
A third model weighed a refusal: take one peer's version 1 rounds only once they replay from snapshot 1. That is sound, but a head that 0.4.0 pruned would get none back from its honest peer,
and all that is fetched would have to be kept from readers until the oldest round has come. We did not build it. No money depends on these records.
`sync::filling::tests::known_issues` in `crates/head` shows it.
