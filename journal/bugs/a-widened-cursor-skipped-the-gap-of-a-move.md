# A widened cursor skipped the gap of a move

**Found by** a model tester, once, on real processes.

**How it showed.** After a move, a token that had finished only the account's own coin asked for `sub=all` with its cursor. It followed the 409's `resume_from`, and never got the 410 that tells of the old head's unread income.
The same went for a cursor of one sub-account's feed that was used for another's.

**Cause.** A cursor with the head's mark was taken for its reader's choice to skip what came before. These were made for another feed, which had no gap.

**Fix.** `Feed::places_in` takes such a cursor for the feed's beginning, if that is where its reader began. For a reader that is behind, the 409's `resume_from` is `0`, which then gets the 410.
Answering 410 at once would lose the 409's word that items come twice.

**Cost.** One more error for such a reader.

**Tests.** `a_widened_cursor_is_not_let_past_a_gap` and `another_feeds_cursor_is_not_let_past_a_gap`.
