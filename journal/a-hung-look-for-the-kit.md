# A start hung before its guard began

**Found by** a model tester, on real processes.

**How it showed.** Every call on `exit-kit.json` hung, `stat` too. The node logged nothing, ignored SIGTERM, and did not contest a stale close, although its log was sound.

**Cause.** The start asks whether there is a kit, to know whether to check its keys on the ledger. That came before the early guard. The earlier test used a pipe, whose `stat` does not hang.

**Fix.** That look has a guard too, and gives way to a stop. One guard for the whole start would blame the disk when the ledger is slow, and a time limit would skip the check of the keys. It costs nothing.

**Test.** `a_node_contests_although_it_cannot_tell_whether_it_has_a_kit`, which failed first.
