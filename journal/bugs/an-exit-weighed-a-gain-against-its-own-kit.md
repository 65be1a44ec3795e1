# `exit` weighed a gain against its own kit, and not the ledger's snapshot

**Found by** a model tester, on real processes, with a stand-in for a node.

**How it showed.** A member owned 50,000,000 in its old kit and in the newest snapshot, and 1 in between, where a cheat closed. A source showed two certificates below the ledger's, and then the newest. `exit` never contested, and was paid 1.

**Cause.** Against its own best, the newest gained nothing, and so needed a turn. The two before had used those up, though they cost no fee.

**Fix.** A gain is measured from the higher of its own best and the ledger's certificate. One that is below that takes no turn, and is weighed again at each block. Contesting such a gain at once [caused a new loss](a-liars-own-contests-burnt-an-exits-fuel.md), so it now takes a turn.

**Test.** `certificates_below_the_ledgers_use_up_none_of_an_exits_turns`. It first asked for that contest at once. It now tells the tester's story, and asks for a contest in the next block with 14 left. A second reader found that stricter on turns and looser on timing.
