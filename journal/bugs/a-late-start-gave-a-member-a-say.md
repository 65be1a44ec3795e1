# A member set a statement's balances by saying that its history starts late

**Found by** a model tester, on real processes.

**How it showed.** Another firm's member claimed that its history began at snapshot 2, and added 1,000,000 to a kept balance. The statement closed on 1,000,012 for a true 12.

**Cause.** With no early rounds to add up, the command counted back from any member's balance. Nothing proves `history_from`, so a liar could always force that.

**Fix.** At another firm's member, that claim can now only get a statement refused. Going through its other uses found two more, and a third field like it:

| The member's word on | Could | Now |
|---|---|---|
| A kept balance | Set both balances | It takes `--own-member`, or else `--opening-balance` |
| The start, with no `--from` | Choose where `--opening-balance` is booked | It takes `--from` |
| The start, after a settlement | Hide offers that were given back | Refused, as for an archive that starts late |
| The ledger's height and pace | Silence the check on old clocks | They come from `--ledger`, or one's own member. Otherwise the check is an archive's |

A warning beside `basis` was no option, as camt.053 has no place for one.

**Cost.** At an honest member with pruned history, those statements need one of these options.

**Test.** `a_member_gains_no_say_by_claiming_that_its_history_starts_late`, which failed before. The last row has no test with a liar.
