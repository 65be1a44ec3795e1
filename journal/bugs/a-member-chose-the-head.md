# With no manifest, the member chose the decimals

**Found by:** A model tester, reading the code. Another then showed it on real processes.

**How it showed:** `pay 12.50` paid 1,250.00, and `rekey` succeeded in a head of the liar's own.

**Cause:** Only a payment with an id needed its head named.

**Fix:** Every command that signs needs `--manifest`, or an account address that names the head.

**Other options and wrong guesses:** At first this also refused a member's deposit to itself. We thought that needless, [wrongly](a-stolen-head-key-took-a-deposit.md).

**Cost:** Scripts with neither must set `HEADWATER_MANIFEST`.

**Tests:** `no_command_signs_for_a_head_that_only_the_member_names`.
