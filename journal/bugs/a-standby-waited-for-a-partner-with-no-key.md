# A standby waited for a partner that lacked a key

**Found by** a model tester, on real processes. An account got a new key, which only one wallet had so far. That wallet took 300 withdrawals and restarted. Its partner refused each hand-over, and they stayed `pending`.

**Cause.** Only a refusal with a status below 500 counted towards a take-over, and a missing key gives `not_ready`. The partner had no work, so the rule for an idle one did not apply either.

**Fix.** `not_ready` counts too, if the standby has that account's key.

**Options.** Counting `busy` would make two full wallets swap roles every 10 s. A full partner makes room as it pays, and one that does not pay is taken over from anyway.

**Cost.** A partner that refuses an order while it catches up loses its turn after 10 s, in place of 30 s.

**Test.** `a_standby_takes_over_for_an_order_whose_accounts_key_its_partner_lacks`.
