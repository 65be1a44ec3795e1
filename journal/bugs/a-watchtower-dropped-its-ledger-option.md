# A watchtower dropped `--ledger` beside its file

**Found by** a model tester, who followed the runbook for a bad ledger URL. The watchtower stayed blind, and a stale close paid the firm 0 of 1,000.

**Cause.** The two ledger options were missing from the list of those that conflict with a file. The parser counts a variable as a given option, and the manual has `HEADWATER_LEDGER_URL` set in every shell.

**Fix.** Both options are refused beside a file, and the runbook names the file. We went through every command's options for the same mistake, and found one more: `upgrade stage node.toml --fuel-key`.

**Not chosen.** Letting the option win would switch a running watchtower to a URL that it had ignored until then. Refusing the variable too would stop each start from such a shell, so a variable that names another URL is only logged.

**Cost.** A watchtower that is started with both must lose the option before its upgrade.

**Test.** `an_option_that_a_file_would_override_is_refused`.
