# A change of a customer's token that timed out can end a later token

**Found by** a model, reading the code while it mended [a like bug](a-change-of-token-was-sent-twice.md).

**How it showed.** A gateway answered `revoke_token` with 504, and kept the request. The caller issued a new token, which worked. The gateway then delivered the old request, and the wallet refused the new token.

**Cause.** A wallet orders changes as they arrive. A request does not say which token it means to end.

**Fix.** A library first reads the status's `book_snapshot`, and sends it in the header `headwater-as-of`. The engine refuses the change with 409 if the token has changed since, or another change is pending ahead of it. It checks before each signing, and the link follows the book's tip, so a wallet that is behind cannot miss one. A header, unlike a field, passes a wallet of 0.8.0.

**Options and wrong guesses.** The caller's own time would save a request. But a caller whose clock is an hour behind could then not revoke a new token for an hour. Our first try answered `not_ready`, which invites resends that can never succeed.

**Cost.** One more request for each change, and a status with balances also reads the book. A request with no such header still takes effect when it arrives, as nothing tells it from a new one.

**Test.** `a_change_of_token_that_timed_out_ends_no_later_token`, which failed before.
