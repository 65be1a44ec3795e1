# A batch that was half paid was refused as never taken

**Found by** a model tester, on real processes.

**How it showed.** The paying wallet died after 1,017 of 5,000 wages. Another order reached the standby first. The resend then got 409, "no id was taken".

**Cause.** A resend's new ids were judged as a fresh batch. Only a partner's hand-over said that they were a rest.

**Fix.** A batch's new orders are checked as before. If they are not covered and one of its ids is saved, they fail, and there is no 409. The libraries go on asking if a 409 follows reports of the same batch, as the wallet that took it may come back.

**Options and wrong guesses.** Counting a pending id too used up the ids of a fresh batch that had one order in common with a single request. The simulator showed that at once. The first fix also skipped the check for any batch with a saved id, and failed any with a failed id. A model tester showed that the one took another batch's money, and the other failed covered orders.

**Cost.** An uncovered batch that repeats a saved id now fails its other ids, where it got 409.

**Test.** `the_rest_of_a_batch_that_a_dead_wallet_has_begun_fails_and_is_not_refused`.
