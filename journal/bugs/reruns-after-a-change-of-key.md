# Reruns after a change of key

**Found by** a model tester. From the new address, `withdraw --id` waited for its whole time-out, and with the same journal `pay --id` called the same order "another payment".

**Cause.** The withdrawal was looked for in the new address's feed, and the journal compared a text that has the payer in it.

**Fix.** A payment's result has the address that made it, and the number comes from its proven round. The journal's record is compared with the order as that address would have made it.
If it is not a listed former, the error names `--former`.

**Test.** `a_command_reports_what_it_paid_and_withdrew_under_the_old_key`.
