# A withdrawal of another chain read `final`

**Found by** a model tester, on real processes.

**How it showed.** A wallet's withdrawal was saved as number 0. Every node went back to older data, and a stranger's withdrawal got that number and was paid. The member said that the wallet's last link was in history that is gone. The withdrawal read `final`, and its payee had nothing.

**Cause.** A header counts for a withdrawal because the book's links tie the two to one chain. A gap cuts that tie, and the wallet assumed it anyway. So did a command whose withdrawal's round was gone. And the next head's journal called every withdrawal of the last head final.

**Fix.** At a gap, the wallet puts aside what headers have shown so far, and starts afresh. A withdrawal from before the gap then needs the ledger's own entry, with its payee and amount. The same goes for history that turns up, and for a book that the head no longer knows. One entry counts for only one of two equal withdrawals. Those in doubt stay so in the next head. A command asks the ledger too.

**Options and wrong guesses.** Asking the ledger about every withdrawal is the simplest rule. But a new journal would ask about millions, and nothing would become final while the ledger is down. The ledger's certificate cannot stand in for the entry, as it soon lists the withdrawal no more.

**What no entry can show.** A journal of an old release may not have a withdrawal's number, and a command with no id keeps none. Those still go by a header, under the assumptions that the promises make for them.

**Cost.** `withdraw --id` needs `--ledger` once that withdrawal's history is gone.

**Tests.** `crates/sim/src/wallets/tests/payouts.rs`, and `only_the_ledger_tells_a_command_that_a_withdrawal_in_lost_history_is_final`.
