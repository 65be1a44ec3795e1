# A restored node closed before it had heard its watchtower

**Found by** a model tester, on real processes.

**How it showed.** A node and its only peer came back on backups while the watchtower was down. Both closed at the stall limit, and undid a payment that was on the watchtower's disk.

**Cause.** Voting waited for the watchtower, and closing did not. The node also ended its greeting, which let its peer close.

**Fix.** One predicate serves both. Until the watchtower has answered, the node shows and serves certificates, but holds back the `Synced` that ends a greeting.

**Cost.** While a restarted node's watchtower is down, that node and any restarted peer close only on an order.

**Tests.** `unsure_closes` in the simulator, with the mutants `close-before-the-watchtower` and `vouch-before-the-watchtower`.
