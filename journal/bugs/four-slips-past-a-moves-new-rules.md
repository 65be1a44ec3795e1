# Four slips past a move's new rules

**Found by** a model tester, on real processes. The first two came with [those rules](../decisions/what-a-move-may-believe.md).

| How it showed | Cause | Fix |
|---|---|---|
| A reader whose feed waited for its owner's move, or who sent only an old cursor, lost its income at the next move. | It was noted only once its request had succeeded so far. | It is noted first. |
| A second owner's move made the journal again, and the first owner's feed stayed shut. | Only the old journal knew of that check. | A move also checks the other owners' accounts that have arrived. |
| A journal made by plain `init` credited a replaced key's forged income. | It took "no move is due" for "no key was replaced". | It makes the checks of `init --after` if the book has adopted another head's ids. |
| A copy that lacked the new key served a reader that no move knew. | It could write no link. | It refuses a new reader, unless a move would ask for its journal anyway. |

**Cost.** After `init --after`, plain `init` asks for a `feed_from` for an account whose key was ever replaced, and that has spent in this head.

**Tests.** `a_reader_that_has_only_got_errors_holds_up_a_move`, `a_copy_that_lacks_the_key_to_note_a_new_reader_gives_it_no_page`, and `a_second_owners_feed_waits_until_its_move_has_looked_for_a_thief`. They were not run without the fixes.
