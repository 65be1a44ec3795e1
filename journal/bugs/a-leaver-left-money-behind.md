# A leaver was let go with a deposit, a list or a transfer under way

**Found by** a model tester, on real processes.

**How it showed.** A rollback of one block, or 1,500 deposits ahead, hid a leaver's deposit. It agreed to leave, and those who stayed took the money. Nothing paid a leaver's list of withdrawals, and its `pending` transfers never ended.

**Cause.** "Not in this view" was taken for "credited or refunded". The approval looked only at what the firm owned. A guard with no seat paid no lists, and `claim` wanted a settlement even for those.

**Fix.** A member remembers each deposit that pays it until its end is final, and a leaver logs them. From its approval on it takes no transfer, and waits for its open ones and for all earlier withdrawals.
The approval is refused while a transfer is `pending`, or the view may be cut short, unless the operator names that. Any guard, and `claim`, pays the lists that it has at any stage.

**Options and wrong guesses.** The first plan was that a leaver proposes no deposit that pays it. That fails twice. Peers count a withheld proposal as a stall, so a stranger's deposit would close the head while operators are still approving.
And those who stay can absorb it after the turn anyway. So a leaver passes over only a deposit with 10 blocks or less to live, which costs a stranger nothing and lapses before it is a debt. Any other is a gift, which `--most-owned` covers.
Waiting for an uncut view would let a flood of deposits hold a leaver, so that is judged once, at the approval.

**Cost.** A departure waits about 12 blocks after the head's last withdrawal. A deposit that reaches the ledger only after the agreement is still credited to the firm as an outside owner, as no node can know of it.

**Tests.** `members::tests::departures`, with a mutant for each rule, and the random stories of `members`, which now have deposits under way, lists and lower fees.

**Two more routes,** found by a model tester on real processes after the fix. Deposits were logged only from the approval on, so an earlier restart forgot one that a rollback hid: every member now logs those that pay it, with its next write. A cut view was looked for only at the approval: it now holds the proposal back whenever it occurs. The mutants are `log-only-a-leavers-deposits` and `look-for-a-cut-only-once`.
