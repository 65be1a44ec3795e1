# A deposed leader refused an account's new key

Found by a model tester, on real processes. After its mates had saved a `Rekey`, the old leader answered a payment by the new key with `bad_witness`, which no client retries.

**Cause.** Only refusals that may be retried waited for a confirmed term. Since accounts can change keys, `bad_witness` rests on the state too.

**Fix.** It waits as well, and is not passed on for a transfer that an earlier leader may have taken.

**Cost.** At a group, a false signature is refused one round trip later.

**Test.** `group_orders::a_deposed_leader_does_not_refuse_an_accounts_new_key`.
