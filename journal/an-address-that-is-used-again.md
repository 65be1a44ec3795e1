# An address that was used again lost its endings

**Found by** a model tester, on real processes.

**How it showed.** An account went from A to B and back, and later to C with a new journal. Ids that were `cancelled` or `failed` at A were paid, and the feed lacked what had come in there.

**Cause.** A counted as a thief's from its first sweep on. Yet a wallet with no other account wrote its endings there.

**Fix.** A sweep back from a listed address puts it into use until its next sweep away. No ending is written at an address that is not in use.
A thief with two former keys can make such a sweep too. That only ends ids unpaid, as a forged payment can, and the feed never goes past the move to the present address.

Another model tester found two holes in that. A sweep back was noted only if its sender was listed then; now all are, and the list is asked later. And a change of key that was undone and made again lost the feed in between.

Refusing to serve from such an address was dropped. It would force the very change of key that loses the endings.

**Cost.** While only swept addresses have money, cancellations and failures stay `pending`. The same tester showed that for a wallet with a second, empty account, and it is a known issue.
Lending that account a unit for each ending would mend it there, and was not built. The feed of an address that is used again with no sweep back still ends at its first sweep.

**Tests.** `crates/sim/src/wallets/tests/reuses.rs`.
