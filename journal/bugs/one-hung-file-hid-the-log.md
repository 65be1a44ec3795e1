# One hung file hid a sound log from `exit` and from a starting node

**Found by** a model tester, on real processes.

**How it showed.** A saved payment was only in the log, as the kit lags. Calls on `exit-kit.json` or `rested-at` hung, a peer closed with an old kit, and no contest had the payment.

**Cause.** `exit` read a folder only once its kit had answered, and then read the vault, a kit that was set aside and the log in turn. The log's reader had the certificate, and returned it only after reading other files.

**Fix.** `exit` reads each kit's folder before any call on the kit, and those three sources on a thread each. The log's reader hands over its best certificate before each further file.
`exit` still needs one kit that it can read, for the manifest.

**Tests.** `an_exit_uses_the_log_beside_a_kit_that_hangs`, and the three after it in `tests/processes/exit/hangs.rs`. **Cost:** two more threads for each kit.
