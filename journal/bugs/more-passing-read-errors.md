# Read errors and hangs still hid a certificate, in three places

**Found by** a model tester, on real processes, who tried [the first fix](read-errors-at-a-start.md). Each cost a saved 900,000.

| How it showed | Cause | Fix |
|---|---|---|
| After 2 s of errors at its start, a node ran as if empty. A peer on an old backup vouched for it, and they saved a second chain | It looked again only during a window | A start waits up to 10 s for a kit that gives errors, while the early guard runs. A lone node that still lacks it, or whose log is damaged, reads both again for 10 minutes |
| A node whose kit hung never contested | The kit was read before the early guard began, and that read kits and log on one thread | The guard begins first, and each file has a reader of its own |
| `exit` ran a whole window on an old kit | Each kit and folder was read once | What has failed is read again each second. A kit that was set aside counts too |

Looking again without the wait would lose to a peer that is there at once: it can outnumber the hidden certificate within a second. Waiting for ever would let one bad block in the kit stop a node whose log is sound.
So a disk that gives nothing for over 10 s counts as lost until it can be read, with the risks of a lost disk.

**Cost.** A start takes 10 s longer if its kit cannot be read. After damage, a lone node scans its newest segment once a second for 10 minutes.

**Tests.** `a_node_takes_up_a_kit_that_it_could_not_read_at_its_start_with_no_close`, `a_node_whose_kit_hangs_contests_with_its_log` and `an_exit_reads_a_kit_again_after_an_error`.

**Later.** Errors that lasted longer still lost a payment, so [a lone node now waits them out](lasting-read-errors-at-a-start.md).
