# A withdrawal of another chain reads `final` behind a gap

Found by a model tester, on real processes. A withdrawal was saved as number 0. All nodes then went back to older data, and another's withdrawal got that number and was paid. The member said that the history with the wallet's last link was gone, and the wallet called its own withdrawal final.

**Cause.** A header speaks for the withdrawals that the wallet had read when it saw its book proven under that header (`book/src/payouts.rs`). Behind a gap, nothing shows that the book's end descends from those links.

**Options, none of them built.**

| | What it needs |
|---|---|
| Call it final only on the ledger's own entry | The ledger forgets an entry once it is spent. An honest wallet that was away for longer than `keep_days` would then never call such a withdrawal final. So the ledger must first say what it paid under a number |
| Check that the withdrawal's header is an ancestor of the present one | The journal must keep that header's hash, and members the headers of history that is gone |

**Test.** `a_withdrawal_is_not_final_because_a_gap_leads_to_a_rival_chain`, which is expected to fail.

**Later.** It is fixed, and that test passes.
