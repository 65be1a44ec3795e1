# A kept balance could be read from two indexes

**Found by** a model tester, reading the code.

**Cause.** A party with no amount under a snapshot's marker has 0. The marker and each amount were looked up apart, and a run that was made again has the round and no balances. Release 0.8.0 guarded that with a second look at the marker, and by comparing the index before and after.

**Fix.** One call reads the marker and all amounts from one run or volume, which it holds meanwhile. If that cannot answer, the result is `NotHereYet`. Both guards are gone. I found no order of events that got past them, so there is no test that fails on 0.8.0.

**Cost.** None.

**Tests.** Those of kept balances in the store's `statements.rs` and `volumes.rs`, one of which fails if an amount comes from another index than its marker.
