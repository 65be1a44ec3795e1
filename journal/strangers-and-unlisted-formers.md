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

**One exception.** If the unlisted address was a service's, a command refuses every id until it is told. That service may have paid any id from another account, which the command cannot see.
A stranger can so stop a new account's commands, until `--not-former` is given, but never its service.

**Cost.** After a sweep, a rerun needs `--former` to report what the old key paid.

**Test.** `only_a_listed_address_ends_ids_and_no_id_that_another_has_ended_is_paid`.
