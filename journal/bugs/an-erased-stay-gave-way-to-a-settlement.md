# An erased stay gave way to a settlement

**Found by** a model tester, on real processes, in three runs out of three that rolled back a stay three blocks after it had landed. The head ended, and all were paid.

**Cause.** A guard offers a plain `Settle` in every fourth block after the window, in case the ledger refuses stays. It counted heights, also those in which the stay was on the ledger.
Every stayer's guard had the same count. So after one rollback in four all of them offered a `Settle`, and nobody the stay.

**Wrong guess.** That the lost firm's `exit` of 0.9.0 had outbid the stay, as it happened to run in all three.

**Why no sweep found it.** The simulator let a stay fail after any rollback near the window's end. Its calm stories now erase one stay in four, which must land again.

**Fix.** A guard counts its tries, and begins anew whenever it sees the stay land.

**Test.** `an_erased_stay_lands_again_however_deep_it_lay_and_however_often`, with the mutant `an-erased-stay-counts-as-refused`.
