# A fast clock stopped all changes of customers' tokens

**Fixed in 0.10.0.**

**Found by** a model tester, on real processes. With the wallet's clock 15 s fast, each request for a token got `not_ready`, and the first had already ended the old token.

**Cause.** A change was dated by the wallet's clock, and waits until the head's has reached that date. It is given up after 10 s, and each retry took a later date.

**Tried and undone.** A change was dated 1 ms after the newest time that the wallet knew of the head. Another model tester then paused a member for 4 s, and sent a `POST` and a later `DELETE`. Both got the same date, random bits decided which was the newer, and half of the revoked tokens worked. That is worse.

**Fix.** That date again, or the wallet's own if it is earlier, but after every change of the same token that is still under way (`begin_change` in `crates/book/src/engine/tokens.rs`).
We had passed this over, as it does not order two wallets' changes. It need not. Dates order only the links of one snapshot, and a wallet signs behind another's link only once that is saved.

| Option | Verdict |
|---|---|
| A longer wait | It only moves the limit. |
| Keep the fast date, and do not wait for it | A token is believed if its date is after a gap. One that is dated ahead would outlive a revocation in that gap. |

**What is left.** A wallet that is still catching up knows no time of the head's, and takes its own. With a fast clock that request gets `not_ready`, and the next one passes.

**Tests.** `a_wallet_whose_clock_is_fast_replaces_a_token`, and the simulator's `tests/tokens.rs`, with a mutant for each half of the rule.
