# What the new rules and the wallet's book left

The README's Known issues has the bugs that have a test. This has the rest of what was known when format 3 first ran, and what the checks showed.

## The checks

Each family had a model tester who had not written its fix. Only the rule for closing unattended came through with no finding. All the others had new losses or wrong answers, which were fixed or are listed.
Gateways and files, disks and history, and the wallet had a second tester, and each found more. So nobody has yet looked at the present code and found nothing.

Most families did not get shorter. Closing lost 425 lines. Pending transfers gained about 130, the ledger and its client 700, the store 950, files 400, and the wallet with its engine 2,300.
Asking peers during read errors, endpoints with leases by head, sub-accounts, and reading four releases' journals were new work that no deleted patch had done.

Three earlier reproductions cannot pass under the new rules: a group that closes after restarts, and two that wait for `refused` after `pending`. The simulator's `hearing` and `pending` tests replace them,
and two other readers found those as strict. The reproductions that changed a key by a sweep pass with `rekey`, one of them with its check changed, as the thief can no longer take its payment back.

## Known from reading

Five more bugs had no test then. Four have since been fixed: a withdrawal that was called paid under a rival chain, a log that was dropped for damage in an unsaved round,
a proof that showed a neighbour's path, and a token that was taken away after the settlement. The fifth, a pending child that waits until it expires, is among the known issues.

## Not built, or not measured

- The wallet has had no speed work. Its engine takes 16 µs a payment from one account and 34 µs over a million sub-accounts, in the test profile, with no signing or disk. It proves links by reading their whole rounds.
- An idle node with `cores = 1` has nine standing threads, by a count at a larger setting. `mass-close` has not been run on one machine since.
- New traffic changed every seed's world, so `failed-seeds.txt` no longer retells its failures. The search for the mutant `window-runs-in-flood` now takes 7 minutes, which is most of a test run. A script should catch it.
- One run of the passwords test, on an overloaded machine, found a restarted node gone with no word in its log. It did not recur in 120 runs.
