# A list lost its member

**Found by** a model tester, in the fix that leaves a node after a rate limit.

**How it showed.** A token with `accounts` and `requests_per_s` listed 20,000 entries with two firms' members in its client. Python's `entries()` raised `bad_request`: "this member never gave such a token that cursor". With one URL it listed all.

**Cause.** Such a token's cursors are sealed by the member that gives them. A rate limit now led on to the next member, as a slow reply always had, and that member's refusal was taken for a mistake in the request.

**Fix.** In Python and TypeScript, `bad_request` for a later page of a list counts least of all errors, like the answer of another head. So the request goes round to the member that gave the cursor, and fails only if all refuse it.
We did not pin a list to one URL, as the nodes of a group share their cursors and must be able to stand in for each other.

**Cost.** A cursor that is really wrong is sent to every node once.

**Test.** `test_a_list_goes_on_at_the_member_that_gave_its_cursor`, and its twin in TypeScript. Rust's client does not leave a node at a rate limit. We did not try it with a slow one.
