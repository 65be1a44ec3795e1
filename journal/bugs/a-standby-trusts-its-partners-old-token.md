# A standby trusted a token that its partner had dropped

**Found by** a model tester, reading the code. A test then showed it on real processes. Both wallets had an order, and it was sent again to the one that paid, with a token that only that one listed. All the order's tokens were taken out, and that wallet died before its cancellation was saved. The standby paid the order.

**Cause.** A standby asks with which tokens its partner has each order. It stored one that its own file lacked as good for ever.

**Fix.** Only a wallet's own file makes a stored token good. One that the partner names is stored by its alias, and counts once the file lists it. Until then the order goes on only by the partner's latest answer, which is kept in memory, asked for again four times a second, and forgotten at a take-over. So no hand-over can carry such a token back either.
The partner also names the orders that it is cancelling, and the standby cancels its copies. That covers a copy that was handed over, which the partner's own token stands behind.

**Options.** Having the partner name the tokens that it has dropped looked best at first. It fails if the partner dies before it is asked, as when the standby is down. Trusting no word of the partner would bring back [the cancelling of a resent order](a-standby-went-by-an-old-token.md) while both run. Our first try let the partner vouch even for a token that this wallet's own file had dropped, which an older test caught.

**Cost.** If an order's only good token is in the file of a partner that does not answer, the wallet that pays cancels it. It cannot tell that from a token that was taken out there.

**Tests.** The last four of `removed_tokens.rs`. Three failed before the fix, and the one that lists the token later guards against cancelling too much. Also the simulator's `senders.rs`.
