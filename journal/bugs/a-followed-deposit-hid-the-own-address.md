# A run that followed a former address's deposit was blind to its own address

**Found by** a model tester, on real processes.

**How it showed.** A run with the new key followed the old key's deposit, which a full queue then dropped. A second run with the new key made the deposit, and the first offered the old one again: the id was credited twice.
If a rollback had dropped it instead, the first run said "deposit again".

**Cause.** The tag to look for at the run's own address was read from the deposit that it followed, so it was the old address's. The run also added its key as a witness, which made some such deposits invalid.

**Fix.** The purse keeps its own tag, looks it up, and names it in an offer of any deposit that lacks it. It signs only its own address's deposits. It costs nothing.

**Test.** `a_run_that_follows_the_old_keys_deposit_yields_to_one_by_the_new_key`, which failed first. It has the rollback; the full queue was tried only with the tester's script.

The same tester then showed that `send` had been left out: it has no id from which to work out the tag. It now takes that from its file's deposit. `a_send_that_follows_the_old_keys_deposit_yields_to_one_by_the_new_key` is its test.
