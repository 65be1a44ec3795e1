# A wallet in another head answered a client's lists

**Found by** a model tester, on real processes.

**How it showed.** A client had `head`, and one of its two wallets was still in the old head. `payments()` called an id `cancelled` that was paid in the new head, and `incoming(None)` gave the old head's money.

**Cause.** Those two calls did not send `Headwater-Head`, in Python or TypeScript. Nor did `/v1/incoming` look at that header: its route was added outside the layer that checks it.

**Fix.** Both calls send it, and the route is inside the layer. It costs nothing.

**Tests.** `test_lists_are_read_in_the_head_that_was_named`, its twin in TypeScript, and `nothing_passes_to_a_partner_in_another_head`. All failed first.
