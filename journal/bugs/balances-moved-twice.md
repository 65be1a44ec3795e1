# Balances moved twice

**Found by:** A model tester, reading the code. Another then showed it on real processes.

**How it showed:** With the command's journal lost, `wallet move` paid an older head's balances again, or filled two heads. A move whose new head ended halfway could not be finished, and one that lacked an asset's least deposit stopped with the coin at the carrier.

**Cause:** Only a local journal knew of earlier moves, and nothing checked the funds first.

**Fix:** The owner marks each account on the main ledger with its target, and waits until that is final, so the first of two racing moves wins. A mark lapses only if its head has settled with no carrier's deposit. The new journal keeps what is owed, and a move from that head brings what the carrier had not paid. Funds are checked before the mark.

**Other options and wrong guesses:** The ledger indexes only deposits by tag, and a deposit for each account would cost the least deposit each. An output of 1 to a hashed address needs no new ledger rule. Moves by 0.8.0 have no mark, so the blocks since the settlement are searched for the owner's deposits to its carrier.

**Cost:** About 11 more blocks, one fee, 1 coin an account, and that search.

**Tests:** `an_older_heads_balances_do_not_move_again_whatever_journal_is_lost`, `a_move_whose_new_head_ends_halfway_goes_on_from_there`, `a_move_that_cannot_make_the_least_deposit_says_so_before_it_begins`. No test covers a carrier that had paid only some.

**Found in the fix,** by a model tester on real processes: a move that was cut short could go on from both of its heads, under different ids, and paid twice. A mark now says whose data its move used (`a_move_that_can_go_on_from_two_heads_goes_on_from_one`). And any mark for a head hid 0.8.0's deposits there. Only a mark that comes first explains a deposit now (`a_deposit_with_no_mark_is_not_hidden_by_another_wallets_later_one`).
