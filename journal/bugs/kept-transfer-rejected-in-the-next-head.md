# A saved transfer was called expired by the next head

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** The manual's `keep` and `deliver` example was run again after its head had ended, at the same URL. It got the final `rejected: expired`, which invites a second payment.

**Cause.** A transfer does not name its head, and each head truly says that it never saved it.

**Fix.** A submission may name its head in a header, and any other head refuses it. A prepared transfer knows its head, `keep` stores that beside the file, and `deliver` sends it.

Withholding "expired" where no input is known and the interval began before the head opened was dropped. It misses heads that overlap, and leaves a lawful transfer with `valid_from = 0` undecided for ever.
Putting the head inside the kept file was dropped too: callers post that file's bytes as they are. A file that an earlier release kept has no head, and a caller that names none gets the old answer.

**Tests.** `a_transfer_that_names_its_head_gets_no_answer_from_another`, and "a kept transfer names its head at every rerun" for each client.
