# Lying sources can use up an exit's turns

**Fixed** in 0.10.0 by [one rule for contests](../decisions/contests.md). The rest of this entry is as of 0.9.0.

0.8.0 wins all three cases, so they are regressions from [our fixes of contests](a-rollback-erased-a-small-gain.md). They need `exit` with a source (`--ask-node` or a watchtower) that shows certificates one by one.

**Found by** a model tester of those fixes, on real processes, after the product was frozen for its last checks.

| How it showed | Cause |
|---|---|
| Two cents took a source's first two turns. The newest certificate had the same total, and got none. The cheat contested in the last block with one in between, and the member got 2 of 50,000,002 cents. No rollback or bought block was needed. | The last turn is only for a gain, and the newest becomes one only after the cheat's contest. |
| Eight cents and seven bought blocks took 12 fees down to 4. A gain of 500,000 EUR then got no turn. | Below five fees, a bought block gives no last turn back, whatever the gain. |
| With only the coin, three lying sources and bought blocks burnt all 12 fees. An honest source's certificate found none, and the member got 20,001 of 90,000,000. | The floor of four fees does not hold for a source's first three turns. |

By reading, a node can lose like the second, as the same floor gates its last turn.

**Why it is not fixed.** Each of three changes to these rules caused losses that only the next tester found, and no time was left for another. Undoing them all brings back three other losses and a contest that a rollback erases.

**What to try.** For the first, give every higher certificate the last turn: drop `gain > Gain::UnderFee` in `turns.rs`. That costs a third contest for no gain. For the others, keep one fee that only the very last turn may spend, on the best certificate of all sources. Above all, search these rules with a model of a cheat that contests, buys blocks and owns sources. Stories written by hand have missed a case each time.

**Tests.** In `turns.rs`, all expected to fail: `the_newest_certificate_gets_a_turn_after_two_cents`, `a_real_gain_gets_a_turn_after_a_bought_block_while_fees_are_left` and `lying_sources_leave_a_fee_for_an_honest_one`. `a_real_gain_after_two_cents_is_contested_in_time_for_a_rollback` keeps a check that passed before these changes.
