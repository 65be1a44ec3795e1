# Scouts in a mass close

**The problem.** A guard that sees no young tip opens about eight connections a block, and one whose dispute is unanswered repeats it as often. Thousands doing so at once might bury the ledger just when it is needed.

**What we ran.** A quarter of `mass-close.toml`: 100 heads with 747 nodes and three assets, blocks of 75 transactions, and `--scale 0.001`. All shared four cores, on which builds also ran, and kept their data in memory. Each row is one run.

| Build | The ledger | Slowest exit | Its most open files | Broken rules |
|---|---|---|---|---|
| 0.8.0 | Sound | W + 4 | 2,008 | None |
| `463de85a` | Sound | W + 4 | 2,064 | None |
| `463de85a` | Frozen for 30 s just after the closes, and then for nine tenths of the next 40 s | W + 4 | 9,724 | None |

The third run missed five limits: 217 transfers that were due before the freeze were still unsaved when their heads closed. Its cores were the most crowded. 0.8.0 was not run with that freeze.

**What follows.** A sound ledger never sets the scouts off. A starved one had 13 connections for each node, and was back to its usual number within 15 s.
At that rate 3,000 nodes would pass its limit of 30,000. It then [closes connections that were used only once](../bugs/a-stuck-relay-cost-others-their-connections.md) before any poll's, so we left the rates alone.

**Not run.** All 400 heads, TLS, and [the repeated probes](../bugs/probes-went-one-at-a-time.md), which came later and can add eight connections for each node.
