# A customer's token saw more than its own

**Found by** model testers, on real processes. A waiting read outlasted its token's removal at another copy. The cursor of `/v1/offers` counted the whole head's offers, and the status of an error told the firm's used ids from unused ones.

**Cause.** The book was read only before a request. The wallet passed on the member's cursors, and its feeds' cursors had positions in a round.

**Fix.** The token is checked again before a read is answered, against a record that is no older than anything proven saved. Positions and counters are sealed as at a node, under a key from the account's, which a pair shares. Renumbering, as in a node's feed, was rejected because one cursor orders several addresses. Plain positions are taken only up to the snapshot at which the journal first ran under 0.9.0. Later ones, which a partner on 0.8.0 may give, get 409 and `resume_from`. Every id that is not the token's gets `forbidden`.

**Cost.** A customer's read takes two reads of the book. After a change of key, its cursor may go back to the start of a snapshot, with an error that says so.

**Test.** `a_waiting_reader_sees_nothing_once_another_copy_has_taken_its_token_away`, `a_customer_learns_nothing_of_others_from_its_cursors_or_by_trying_ids`.
