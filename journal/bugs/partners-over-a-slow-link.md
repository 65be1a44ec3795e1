# Two things never passed between partners over a slow link

**Found by** a model tester, on real processes.

## A large batch

At 3 Mbit/s, a standby never handed over a whole batch of 10,000, nor the single order behind it, and never took over.

**Cause.** The request has 5 s. One that failed with no word from the partner did not count as refused, and stayed first in line.

**Fix.** It counts as refused. So after 10 s the standby takes over and pays the batch itself. If it cannot, the other orders go first.

**Options.** More time for a longer body helps little, as a server allows a body 10 s. The standby would also notice its partner's death that much later.

**Test.** `a_standby_takes_over_for_a_batch_that_does_not_get_through_to_its_partner`.

**Still open.** Another model tester found that a batch can get through while its longer reply does not. At 5 Mbit/s, with 5,000 withdrawals, the two then swap roles every 19 s while enough of it is pending. No payment was wrong. The fix stays, as the stall was worse, and no other has been tried. `a_batch_that_the_partner_is_paying_is_not_sent_in_vain_although_the_reply_is_lost` is expected to fail.

## The list of sub-accounts

At 1.5 Mbit/s, a standby never copied 10,000 sub-accounts.

**Cause.** A page of up to 10,000 had 3 s.

**Fix.** If a page fails while the partner's status answers, pages get 30 s until the standby has caught up. That is enough at 1 Mbit/s, as in the libraries.

**Options.** Short pages would slow the copy of a million sub-accounts, and a partner of 0.8.0 would still send long ones. With 30 s always, news would be late after each outage.

**Cost.** One more status request for each page that fails.

**Test.** `a_standby_copies_a_list_of_sub_accounts_that_is_slow_to_come`.
