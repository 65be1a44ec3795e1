# The feed lost a reused address's payments at a return to an earlier key

**Found by** a model tester, on real processes.

**How it showed.** An account went from A to B, C, A and B again. What A took in during its second turn was in no feed, with no error.

**Cause.** A reuse counts only up to the move to the present address, and that was taken to be the first ever: here A to B, at the very start.

**Fix.** It is the first sweep back since the present address was last swept to one of the account's former ones. Only the owner can make that sweep away.

**A regression.** The first fix took any sweep away for the end of a turn. A model tester showed, on real processes, that an owner who had once emptied the address into another account thereby let a thief with two former keys pick the time of the return.
A payment that the thief had taken back was credited. Asking whether the money ever went to the sender would not do, as an earlier turn may have sent it there.

**Cost.** A turn that is left by way of an unlisted address or another account counts as going on, so a reuse in that time is in no feed until the next change of key.

**Still open.** Before any change of key, a thief's sweep between two former addresses looks just like the owner's. So his payment enters the feed at that change, and a sweep to a former address is one.
`a_thief_with_two_former_keys_adds_nothing_to_the_feed_of_the_next_key` is expected to fail.

**Tests.** `a_reused_address_keeps_its_feed_if_the_next_key_is_an_earlier_one_too` and `a_thief_adds_nothing_to_the_feed_of_an_account_that_was_emptied_into_another`.
