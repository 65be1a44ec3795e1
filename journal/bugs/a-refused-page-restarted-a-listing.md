# One refused page restarted a whole listing

**Found by** a model tester, on real processes. With every fifth listing request refused, a new disk never got its history back.

**Cause.** The lister had no retry, and its caller dropped the pages and the token that it had.

**Fix.** A later page is asked for up to six times, with the same token.

**Test.** `a_listing_goes_on_from_a_page_that_was_refused`.
