# An id that a settlement has failed is pending at a command

**Found by** the wallets' simulator, seed 62494994. **Open.**

**How it showed.** A service told `head_settled`. Its journal was damaged, and a command on that journal then called the id `pending`. Nothing was paid.

**Likely cause,** from the trace only. No link shows that failure, so the damage lost it. The command did not know of the settlement, in a world with a lying member.

**Fix.** None was tried.

**Test.** `an_ended_id_is_never_pending_again`, which is expected to fail.
