# A start hung before its guard began

**Found by** a model tester, on real processes.

**How it showed.** Every call on `exit-kit.json` hung, `stat` too. The node logged nothing, ignored SIGTERM, and did not contest a stale close, although its log was sound.

**Cause.** The start asks whether there is a kit, to know whether to check its keys on the ledger. That came before the early guard. The earlier test used a pipe, whose `stat` does not hang.

**Fix.** That look has a guard too, and gives way to a stop. One guard for the whole start would blame the disk when the ledger is slow, and a time limit would skip the check of the keys. It costs nothing.

**Test.** `a_node_contests_although_it_cannot_tell_whether_it_has_a_kit`, which failed first.

## Other files

Another model tester hung an API token, which was read between the two guards, and the list of carried transfers, which the guard's read of the log waited for.
One guard now covers the start from when it has a client for the ledger, and pauses only for a new member's check of its keys. Its read leaves that list out. SIGTERM still does not end a start that hangs on a token or on `lease`.
`a_node_whose_token_hangs_at_its_start_contests` and `a_guards_read_of_the_log_does_not_look_for_that_list` failed first.
