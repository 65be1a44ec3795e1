# A watchtower read its kit only at its start

**Found by** a model tester, on real processes.

**How it showed.** Its vault was lost, and its kit gave read errors for 3 s. It started with no certificate, and a stale close won, although the kit could be read throughout the window.

**Cause.** Any error counted as no kit.

**Fix.** It reads the kit again each second, until that has worked once. Refusing to start was weighed, but a kit with a bad block would then stop the head, where the member's next contact replaces it.
It costs a look at one file each second, while there is none.

**Test.** `a_watchtower_with_no_vault_takes_up_a_kit_that_it_could_not_read_at_its_start`, which failed first.

## It then wrote over that kit

Another model tester found that a watchtower with an old vault replaced the unread kit at once, and so destroyed the better certificate.
It now reads the kit before it writes one, until it has a newer certificate than at its start. If that read fails, it leaves the file, and a stop in that state exits with the error.
`a_watchtower_does_not_write_an_old_vault_over_a_kit_that_it_cannot_read` failed first.
