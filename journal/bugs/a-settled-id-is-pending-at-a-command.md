# An id that a settlement has failed is pending again

**Found by** the wallets' simulator, seed 62494994.

**How it showed.** A service told `head_settled`. Its journal was damaged, and a command on that journal later called the id `pending`. Nothing was paid. A service does the same.

**Cause.** No link shows that failure, so the damage lost it. The run after the damage saw the settlement, read all, and so took its journal for whole again.
The run after that met a member that hid the settlement. The journal's note of the settlement held back answers only while the wallet was reading, and history that turned up erased the note.

**Fix.** A journal that has seen the head settle never forgets it. The wallet then counts as catching up until a member shows the settlement, so it takes no id, signs nothing, and leaves that member.

| Other option | Why not |
|---|---|
| Refuse only new ids. | With nothing pending, a wallet never leaves the liar. |
| Send a link first, as after damage. | A command with no `--ledger` could no longer report what was paid. |

**Cost.** One byte in the journal. At such a member, an id that the journal lacks gets `not_ready`.

**Test.** `a_failure_that_damage_has_lost_is_not_pending_at_a_member_that_hides_the_settlement`, with two mutants.
