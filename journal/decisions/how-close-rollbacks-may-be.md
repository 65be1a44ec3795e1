# How close rollbacks may be, and why one block in 13 stops a window

The [window](paid-window.md) has two limits, which a model reading the manual listed. It assumes that rollbacks are some blocks apart, and whoever buys one block in 13
delays every exit for as long as it pays. Neither can be removed by a rule that reads only the chain. The window is unchanged.

A rollback erases up to 10 blocks and puts in up to 11, which no contest could get into and which look like any others. A member may miss the first block after it.

## The least spacing

| Blocks mined between rollbacks of 10 | What stays of them | Verdict |
|---|---|---|
| 11 or fewer | At most the one that the member missed | No rule is safe. The chain is, hash for hash, that of a member who is gone. A rule that lets a lone member leave in bounded time must pay out on it |
| 12 | That one, and one that had the contest or was bought | The present rule is safe: any 13 counted blocks in a row include the second |

So the rule stands the closest rollbacks that any could, one block closer than the manual said. Shallower ones may be closer still: each must spare two blocks.

Tests, in `crates/ledger/tests/rules/window.rs`: `if_each_rollback_spares_one_block_no_rule_can_tell_a_member_from_one_that_is_gone`, and
`rollbacks_may_come_so_close_that_each_spares_only_two_blocks`, which generates floods and such rollbacks all through a window.

## One block in 13

With rollbacks 12 apart, and a flood in the blocks between, the chain repeats: one missed, one bought, eleven replaced. No contest gets in, so a safe window must not end on it
(`one_bought_block_in_thirteen_looks_like_a_chain_that_a_contest_could_not_get_into`). Someone who buys one block in 13, with no rollback at all, makes a chain with the same fees and transactions.

| Way out | Why not |
|---|---|
| Ending the window after some longer time | That is the theft, only later |
| Assuming rollbacks further apart | It only trades this delay for a weaker promise |
| Not counting replacement blocks | The simulated ledger knows them, by `forks`, but a real one does not |

The delay takes nobody's money, and burns a full block of dispute fees in every 13.
