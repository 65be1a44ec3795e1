# A member that invents money, or shows a gone offer, kept an order waiting

**Found by** a model tester, reading the code.

**How it showed.** The richest listing counts, and an offer is open if any member shows it. A liar that took no transfers was never caught refusing its own word, so the order and those behind it stayed `pending`.

**Cause.** Only a refusal by the teller itself counted against it, and offers had no teller at all.

**Fix.** A teller also misses a turn when others have refused its word once for each node, over at least 10 s, since the wallet has then tried it. After three turns it is passed over. Offers go by the same rule.

Two rules keep an honest teller from blame. A listing in doubt is first tried by a merge, which needs no room in the head. And an order whose offer is in doubt gets a split of its own, so that a failure has one cause.

**Options and wrong guesses.** Proofs cannot decide it: a liar can always say that the transfer which made an entry is in history that is gone. Nor can anything tell this liar from an honest member that answers reads and never takes a transfer, beside a lying one. Forgiving a teller whenever it takes a connection would let it tell the truth only in its own turns.

The simulator showed an older slip on the way: orders that waited for a merge lost their turn if that merge was dropped.

**Cost.** Such an order waits about 30 s. A liar that pleads lack of room for an order that needs it is not blamed, so that order waits until its offer lapses.

**Test.** The last two in `crates/sim/src/wallets/tests/listings.rs`.
