# A rate limit held a wallet at one member

**Found by** a model tester of the fix that has [reads wait out a rate limit](clients-threw-work-away.md), which caused it. No release had the bug.

**What happened.** A member answered 429 to every read. The wallet's client waited 30 s each time, so its feed stood still although a second member was sound.

**The fix.** A wallet with several nodes does not wait, and asks the next, as it did before. One with a single node still waits.

**Test.** None in the project. The tester's script showed the bug, and passes now.
