# A stranger swapped a deposit's id in a rollback

**Found by** a model tester, on real processes.

**How it showed.** The fork had a copy of the deposit `jan` with the witness of `feb`. `deposit --id feb` then deposited nothing and succeeded, and `--id jan` from another journal deposited again.

**Cause.** The id was only a witness, which the payer's signature does not cover.

**Fix.** The change's reference names the tag, and the ledger goes by that. The witness stays, for a ledger of 0.8.0.

That left out a deposit with no change, which has no free bytes in its body, and those that 0.8.0 made or prepared. [They keep their first tag](a-stranger-gave-a-deposit-an-id.md).

**Options and wrong guesses.** A secret tag would stop only the first effect, and `--prepare` has no key. Calling the copy invalid would change which blocks are valid. An input of no value could name the tag of any deposit, but a 0.8.0 ledger would refuse it, and every reader of blocks would have to learn of it.

**Cost.** 20 more bytes in a deposit with an id.

**Test.** `a_stranger_cannot_swap_a_deposits_id`, which failed before the fix.
