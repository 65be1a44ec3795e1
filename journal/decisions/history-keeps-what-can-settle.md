# History keeps what the ledger can settle on

**The problem.** History went by what the head had saved, and ignored what the ledger would still accept. That had two effects, each with a test that was expected to fail.

- With `keep_days`, a node deleted the rounds that led to an old header, and had long since dropped the checkpoint before it. If an old exit kit then won, nobody could rebuild its state, and outside owners went unpaid.
- Such a settlement undoes stored rounds. Settled nodes renamed those objects, but a mate that had not heard of it could upload them again under another name, and a statement from the store counted them.

**The rule.** Keep all that rebuilds the ledger's final header and every later one, and send a newer header before deleting that. Write the settlement into stores and archives, where readers stop at it.

## Keeping

A node whose history is limited, or has a gap, pins its newest checkpoint at or below the ledger's final header. Until it has heard the ledger, that is its oldest one.
Once history from after that checkpoint has expired, it asks its guard for a `Sync`, and pins its newest checkpoint as well. Without that second pin, a busy head would replace the checkpoint before the `Sync` was final, and never get any further.

| Option | Verdict |
|---|---|
| Let nothing expire until the `Sync` is final | What clients see would depend on fuel and on checkpoints, and a quiet head may make none for months. |
| Expire on time, and only delete later | Chosen. The parts are taken out of the holdings, and a settlement puts them back. |
| Write a checkpoint at the ledger's header | The state has moved on by the time that a header is final. |
| Pin a checkpoint at every node | A node with all history rebuilds from the empty head, so it would pay for a copy of the state in vain. |
| Pay the `Sync` from the reserve, as for an owed header | Members would stop signing to save disk space. |

The pin first asked whether history was *known* to start late. After a restart without `keep_days` the deleted rounds are a mere hole, so the checkpoint went within a second, before any `Sync`. Any hole now pins it.

A follower may be the only node of its group with a limit, so it runs its own guard until the ledger has the header.

## Stopping

`settlement.json` has the final certificate. `Archive` checks its signatures, drops every later round, and gives it to the final round, whose own certificate may have been thinned out.
A settled node writes it to each of its group's folders that is an archive. `archive save` writes it too, where it used to fail and tell the user to mind the number.

At first `save` went on at a member that did not know of the settlement. It added undone rounds and reported them as the archive's last, though no reader saw them. If the settlement was itself a member's lie, each later `save` seemed to work, and the books stayed cut. It now fails, and names the file.

This replaced the renaming of objects to `*.unsaved`, and a look for that name before each upload. Renaming could never be complete, as a late node may write at any time, and a locked bucket keeps the old name anyway.

**Limits.** An archive that is never saved to again cannot know of the settlement. A node on a new disk cannot rebuild headers from before its checkpoint and its history, until its own `Sync` is final.

**Tests.** `a_node_settles_on_the_ledgers_oldest_choice_although_its_history_has_expired` in `crates/sim`, `settled` in `crates/store`, `a_header_that_only_lets_history_go_is_not_paid_from_the_reserve` in `crates/guard`, and `history::ends` on real processes.
