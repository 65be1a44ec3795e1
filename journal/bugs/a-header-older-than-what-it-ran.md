# A restored backup paid a transfer that a fetched round had refused

**Found by** a model tester, on real processes. It was a regression of [the fix before it](when-it-became-pending.md), and was never released.

**How it showed.** The peers sealed a round while a member was down. The member started, took a transfer, and was backed up. That round then skipped the transfer. After a restore the member fetched the round, offered the transfer again, and it was saved.

**Cause.** We took a header's height and time for when its round was made. They are the lowest height and the median clock of its seals, so a round can be stamped earlier than a transfer in it. The member took its `pending` chunk for a later resend.

**Fix.** A fetched round is dated by this member's own seal, which is made after each chunk in it came. A chunk is now logged with its moment only until the member first catches up, in that process or term. After that it could be sealed first and logged later.

Behind a fetched checkpoint the newest header still decides. Each member proposed that checkpoint after it had run the hidden rounds, so those seals are not too early.

| Option | Verdict |
|---|---|
| Drop whatever a fetched round has run | A client's resend on an empty disk has the same hash, and would be dropped at the next restart. |
| Let the folder alone decide for fetched rounds | A move would drop that resend. |

**Cost.** None.

**Tests.** `a_backup_pays_no_transfer_refused_in_a_round_that_the_peers_had_sealed_before` failed first. `a_resend_on_an_empty_disk_outlasts_a_move_although_a_fetched_round_has_run_it` guards the other side.
