# A wallet took the last head's cursor

**Found by** a model tester. A shop came back in the next head with its stored cursor, and got empty pages until that head reached the same number.

**Cause.** Cursors named no head. **Fix.** Those of `/v1/incoming` and `/v1/payments` carry its mark, as a node's do. For incoming payments, one with no mark is refused if it is past the head's end.

**Test.** `a_cursor_of_another_head_is_refused` in `wallet/feeds.rs`.
