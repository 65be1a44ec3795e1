# `exit` called a loss a success

Found by a model that reviewed the code, and then shown on real processes.

**How it showed.** A member exited on an old kit, and asked a node that ran on an even older backup. The warning of lost payments went away, and the member was paid 1 of 401. An `exit` that had seen a higher certificate than the head settled on said so in one line of progress, and exited 0.

**Cause.** Any source's answer counted as proof that nothing newer existed. But a source can only show that something newer does.

**Fix.** The warning stays whatever the sources say, and is in the final JSON too, unless the head ended on a certificate that is marked as its last. If the head settled below a certificate that the command knows, it prints the payout with `passed_over`, and exits 1.
`--least-snapshot` lets an operator name a snapshot that it has no certificate for, as with `close`.

**Not taken.** Demanding `--least-snapshot` for every close would break each script that follows the manual, and an operator who has lost everything may not know the number. Failing only where the member's own total is lower would miss its customers' and outside owners' money.

**Tests.** `tests/processes/exit/old_kits.rs`.
