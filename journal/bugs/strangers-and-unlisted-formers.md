# A stranger took a new account's ids

**Found by** a model tester. A stranger paid one unit under an id, and swept to an account that had not spent. The owner's order got `conflict`, and a look-up said `saved`.

**Cause.** Any address that swept in first became a former one. It may be a stranger's, or a key that the user forgot to list, and nothing tells them apart.

**Fix.** Its endings are kept in rows of their own. An id that it has ended is refused, not finally, and a pending one waits. All other ids go on. Once it is listed as `former` those rows become records,
without reading history again. `not_former` disowns it.

| Option | Verdict |
|---|---|
| Ignore unlisted addresses | Whoever forgets `former` pays twice. |
| Stop and ask | A stranger halts a wallet for one unit. |
| Refuse only its ids | Chosen. |

A stranger must not halt a wallet by its history either. That is read on a member's word if it is long, and if it swept to an account
that a whole journal was using already, what is gone of it puts ids in doubt only once it is listed. A first try did so for every unlisted address, and 5 of 124,000 seeds paid twice: history expired while a new journal was reading it.

**One exception.** If the unlisted address was a service's, a command refuses every id until it is told. That service may have paid any id from another account, which the command cannot see.
A stranger can so stop a new account's commands, but never its service. No code can do better: the owner's own service, swept to a new key, leaves the same history, and there the
command must refuse. Finding the service's other accounts by its name in their sweeps would miss those that it lists only as `former`.
At first `--not-former` was needed in every run. The journal now keeps it, and the last word on an address counts (`a_journal_is_told_of_a_stranger_once_and_keeps_the_last_word`).

**A hole in the first version.** After two changes of key, a run could take an order before it met an address whose endings an earlier run had read, and then pay it. Two of 60,000 seeds found that. Every pending id is now looked up again once the wallet has caught up.

**Cost.** After a sweep, a rerun needs `--former` to report what the old key paid.

**Tests.** `only_a_listed_address_ends_ids_and_no_id_that_another_has_ended_is_paid` and `a_stranger_whose_history_is_gone_puts_no_id_in_doubt_unless_it_is_listed`.

An address that is listed late brings its endings in at their own snapshots, [behind a reader](ended-ids-behind-the-cursor.md) of `/v1/payments`.
