# A limited token was told to run `pay --id` again

**Found by** a model tester, reading the code.

**How it showed.** Each run failed with "this token is limited to its `accounts`", and advised another.

**Cause.** The engine needs the WebSocket and whole rounds. All of its errors got the same advice.

**Fix.** That refusal has an error of its own, which names the token that an id needs.

**Cost.** None.

**Test.** `a_limited_token_is_told_what_a_payment_with_an_id_needs`, which failed before the fix.
