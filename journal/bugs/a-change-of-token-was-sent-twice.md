# A change of a customer's token was sent twice

Suspected by a model, reading the code while it mended [a like bug](a-late-order-was-sent-twice.md). Scripted wallets then showed it in all three libraries.

**How it showed.** With two URLs and replies that took 600 ms, one `issue_token` or `revoke_token` sent two copies from Rust, and six from Python and TypeScript.
A copy that is held up on the way arrives after the caller's next change. It ends the token that the customer has just been given, and cancels that token's pending orders.
It cannot bring a token back: each copy makes a new secret, which nobody reads.

**Cause.** Fail-over takes every request for safe to repeat, and leaves a wallet after 250 ms.

**Fix.** A status request finds a wallet that answers. The change goes there, and to the next only after a wallet's own refusal, since a change dies with its request.
So a call that succeeds leaves no copy under way. Sending to just one wallet, as for a node's orders, would fail whenever the standby answers first.

A request could instead name the change that it follows. That would also cover a caller who repeats a call that timed out. It needs a new field and a rule in the book, and a stale
view could then refuse a revocation, so it was not built.

**Cost.** One more request with several URLs. If the wallet fails in between, the call fails and its caller repeats it.

**Tests.** `token_changes` in each library's tests. All three failed before the fix.
