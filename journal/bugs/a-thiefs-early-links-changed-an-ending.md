# A thief's early links changed an ending

**Found by** the wallets' simulator, in 6 of 40,000 new seeds.

**How it showed.** A new journal with all history called a paid id `cancelled`, or an unpaid one `saved` or `stopped`. In each case a thief had linked before a book's first adoptions were complete.

**Cause.** Such a link counts only from the end of those adoptions. That rule had four holes.

**Fix.**

- A wallet may rest on an adoption that a thief has made through a book of its own. The reader missed that, and took the wallet's later payments for early ones. Now the first adoption that reaches the book's own memos, or a gap that may hide them, completes it, whoever wrote it.
- A book that was closed before it adopted anything counted as complete from its start. Its endings now count from its own adoption, as a stranger's do.
- An early adoption of a stranger's book counted at once. It now waits too.
- An early stop counted at once. It now gives way to an older ending that the book then adopts.

**Options and wrong guesses.** We first meant to have wallets adopt directly whatever a thief had adopted for them. But a later adoption would then make the true payments of existing books look early.

**Cost.** None.

**Test.** `crates/sim/src/wallets/tests/early_links.rs`.

Longer sweeps found [more such holes](what-longer-sweeps-of-wallets-found.md).
