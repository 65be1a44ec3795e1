# A `last_saved` balance showed money that the address never had

**Found by** a model tester, who gave a group's leader a hiccup of under a second.

**How it showed.** The leader ran a round that nobody else got, and read the balance from it. Its mates saved another round with that number. The old leader then gave its own amount as that snapshot's.

**Cause.** The round's hash was compared only while its number was above the saved one.

**Fix.** The hash is compared with the saved header's too. If they differ, the balance is read again.

**Cost.** One more header is read from the log.

**Test.** `a_balance_of_a_round_that_was_replaced_is_read_again`.
