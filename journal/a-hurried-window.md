# A hurried window outruns the lease

**Found by** a model tester, on real processes. 0.6.0 has it too.

**How it showed.** Blocks took 20 s. The nodes lost their link to the ledger, its operator set 200 ms or ran `mine`, and a member left within 11 s. A payment was then `saved`.

**Cause.** The lease is 5 of the block times last seen, and the window is counted in blocks.

**It is open.** A node that is cut off sees the same whether or not the ledger hurries, and `mine` takes no time. So no lease of any length is safe from it.

| Weighed | Verdict |
|---|---|
| Asking the ledger before each hold | Safe, but every payment then waits for the ledger, which a head exists to avoid |
| Having the ledger wait out old leases before it hurries | Safe, but it ends `mine` and the block time of one hour, on which the tests and the driver rest. A real ledger has neither |
| Having a watchtower that sees the window end tell its member | It helps only where the watchtower is not cut off too. Not built |

It takes the ledger's operator, whom members already trust with all money. The manual now says what a ledger must not do.

**Test.** `a_lease_ends_before_a_window_that_the_ledgers_operator_hurries` is expected to fail.
