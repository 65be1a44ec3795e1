# An unpaid list kept later withdrawals from `final`

**Found by** a model tester, reading the code.

**How it showed.** Nobody showed list 0 to the main ledger. The ledger paid withdrawal 1 in a final block. The node, the wallet and `withdraw` all said for ever that it was not final, so a firm could take it for lost and pay it another way.

**Cause.** All three went by one count: how many withdrawals the ledger has paid *in order*. The head needs that count, so that it keeps a list until it is paid. Callers do not.

**Fix.** The ledger's status also gives the count that final blocks have taken, beside the lists among them that are unpaid. Nodes and commands go by that. The ledger keeps each withdrawal's entry, spent or not, and the wallet asks for those of its withdrawals that are not final. `withdraw --csv` used to follow only its last list, and with a ledger now follows each.

**Options and wrong guesses.** `GET /v1/entries` looked enough, but it forgets an entry once its payee spends it. Keeping each awaited entry in the wallet's memory row would have written up to 700 kB each time. The row has only bits, and the entries are read from the records at a start.

**Cost.** One row in the ledger's archive for each withdrawal, so its cache is rebuilt once. One more call to the ledger every 500 ms while a wallet has a withdrawal under way. The head still keeps the list's place and all later ones, and `withdrawals_in_transit` counts them.

**Tests.** `a_withdrawal_behind_an_unpaid_list_is_final_with_its_block`, and `a_withdrawal_behind_an_unpaid_list_becomes_final_with_no_caller_also_after_a_restart`.
