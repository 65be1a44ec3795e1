# A payee that had left proved too much

**Found by** a model tester, on real processes. A payment with no id was saved, and the member called it `pending`. A stay then paid the payee out, with that money. On the rerun the member said `payee_left`, and gave an old certificate as its latest. `pay` said "nothing was paid".

**Cause.** The command reads history up to a snapshot that the member chooses. Every other reason for a rejection required that snapshot to be late enough, and this one did not.

**Fix.** The rounds must reach the last snapshot before the stay that paid the payee out. Three more mistakes were beside it:

- A rival transfer counted in a round that was only certified, which a stay can undo. It now needs its receipt.
- Nothing could prove `owner_left`, so an honest member's answer stayed "may be saved" until the transfer expired. It is proven by the round that made an input, if a later stay paid its owner out.
- The taker of an offer did not count as a payee.

The Python and TypeScript libraries have none of these. They take only a rival's receipt, an expiry or a settlement as proof, so there both answers stay undecided until the transfer expires.

**Cost.** One more request if a rival is recent. An input that is older than the member's history proves nothing.

**Tests.** The three in `tests/processes/stay_readers/rejections.rs`. None has an offer.
