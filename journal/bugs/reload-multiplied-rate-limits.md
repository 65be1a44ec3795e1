# Each reload gave a token another rate limit

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** Five WebSockets, opened between five reloads that changed nothing, passed 252 transfers a second through a limit of 50.

**Cause.** A reload made new limiters, and an open socket kept its old one.

**Fix.** A token whose settings are unchanged keeps its grant, so "revoked" now just means "no longer that grant". A long poll had the same mistake, and showed a payment
made after its token was removed. A read whose grant has gone by its end is now `busy`, and asking again gets the new rights.

**Tests.** `a_reload_gives_an_unchanged_token_no_second_allowance`, `a_removed_tokens_long_poll_shows_no_later_payment`.
