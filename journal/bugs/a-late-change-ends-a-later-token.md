# A change of a customer's token that timed out can end a later token

**Open. Found by** a model, reading the code while it mended [a like bug](a-change-of-token-was-sent-twice.md).

**How it showed.** A gateway answered `revoke_token` with 504, and kept the request. The caller issued a new token, which worked. The gateway then delivered the old request, and the wallet refused the new token.

**Cause.** A wallet orders changes as they arrive. A request does not say which token it means to end.

**Fix.** None was tried. The other entry weighs one.

**Test.** `a_change_of_token_that_timed_out_ends_no_later_token`, expected to fail.
