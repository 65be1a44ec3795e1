# What longer sweeps of the wallets found

**Found by** the wallets' simulator, at first in about one seed of 10,000. All but the last need a thief with the book's key.

| How it showed | Cause | Fix |
|---|---|---|
| After a change of book, a stopped or cancelled id read `saved` at a new journal. | The thief completed the new book's adoptions itself, so the books looked like two wallets' that were joined later. | An older ending stands if a book of the firm's had both it and the paying account by then. |
| A `stopped` id's snapshot changed between requests. | Three rules ordered a thief's endings in a circle, and each request went one step on. A resend could also put a payment first that it could not confirm. | No date overrides an order that is sure. Weighing goes on until it repeats itself. A resend moves only what it confirms. |
| A stranger's ending counted from the wrong adoption. | When history turned up, only one adoption of its book was kept. | The others are kept too. |
| A standby called a paid id `expired`. | An older wallet's earmarked payment was saved after the standby had read the memos. | No link is told for an id whose earmark is unspent. |
| A thief's early link won once history expired. | Any gap might have hidden the book's first adoptions. | Only a gap before the link can. |
| So did one in a book that was never finished. | The thief had adopted that book while it was empty, so the link had no date. | It then comes last. |
| A command told a thief's early link in a book that it does not list. | It could not know what the adoptions had left out. | It says that it is barred. |
| An order failed for lack of money that was there. | A withdrawal whose failure was on its way still kept its money. | The order waits for that link. |

**Wrong guesses.** We first let a stop stand against any book whose memos the stop's book reached. That includes books that were joined after they had paid. We also took the first circle for the only one.

**Cost.** A standby or a command may refuse to answer for an id that a thief has linked.

**Tests.** `early_links.rs` and `wholes.rs` have stories with mutants. The third, fifth and sixth rows, and parts of the second, have only their seeds in `crates/sim/tests/wallets.rs`. Those failed before, and stop telling these stories once the simulator's dice change.

Two more kinds of failure were [no bugs](../decisions/endings-behind-a-gap.md).

**Still open.** Seed 51845477: a standby reads a thief's link before the book's first adoptions, and the book then adopts another whose history is gone. An id that was paid there reads `failed`, where it should read `stopped`. The link was read with no gap, so it is never doubted. No fix was tried. It should probably be doubted up to those adoptions.

Two more are open, with no cause found yet. Both worlds have a thief and lose history. In seed 51946409 an id is paid once, after it had read `stopped`. In seed 51955429 a `cancelled` id later reads `failed`. All three have tests that are expected to fail.
