# Two things never passed between partners over a slow link

**Found by** a model tester, on real processes.

## A large batch

At 3 Mbit/s, a standby never handed over a whole batch of 10,000, nor the single order behind it, and never took over.

**Cause.** The request has 5 s. One that failed with no word from the partner did not count as refused, and stayed first in line.

**Fix.** It counts as refused. So after 10 s the standby takes over and pays the batch itself. If it cannot, the other orders go first.

**Options.** More time for a longer body helps little, as a server allows a body 10 s. The standby would also notice its partner's death that much later.

**Test.** `a_standby_takes_over_for_a_batch_that_does_not_get_through_to_its_partner`.

**A lost reply.** Another model tester found that a batch can get through while its longer reply does not. At 5 Mbit/s, with 5,000 withdrawals, the two then swap roles every 19 s while enough of it is pending. No payment was wrong.

Since 0.10.0, a standby that got no reply first asks for the batch's first pending id, which takes a few hundred bytes. While the partner has that id, the batch is neither sent again nor counted as refused. `a_standby_leaves_its_partner_a_batch_whose_reply_is_lost` tests it.

| Option | Verdict |
|---|---|
| Start the 10 s again whenever the book shows one of its ids ended | Withdrawals end in bursts, which can be further apart. The batch would also go on filling the link. |
| Take the batch for handed over once one id has ended | The standby's own last links can end one, and nobody would then pay the rest. |
| Go by the reply's status line | That can be lost too. |
| Ask for a short reply | A partner of 0.9.0 would refuse the parameter. |

## The list of sub-accounts

At 1.5 Mbit/s, a standby never copied 10,000 sub-accounts.

**Cause.** A page of up to 10,000 had 3 s.

**Fix.** If a page fails while the partner's status answers, pages get 30 s until the standby has caught up. That is enough at 1 Mbit/s, as in the libraries.

**Options.** Short pages would slow the copy of a million sub-accounts, and a partner of 0.8.0 would still send long ones. With 30 s always, news would be late after each outage.

**Cost.** One more status request for each page that fails.

**Test.** `a_standby_copies_a_list_of_sub_accounts_that_is_slow_to_come`.
