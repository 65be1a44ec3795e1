# One changed flag undid every `ledger set`

**Found by** a model tester, reading the code, and shown on real processes.

**How it showed.** A restart with another `--block-ms` put `min_fee` and `tx_per_block` back to their defaults.

**Cause.** Any difference from the last start replaced all settings.

**Fix.** Only those that differ are replaced. It is journalled with the two records that there were, so old journals replay as before.

**Test.** `a_restart_keeps_the_chain_the_queue_the_settings_and_the_congestion`, which used to expect the reset.
