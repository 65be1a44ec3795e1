# An undone round was salvaged

**Found by** a sweep of the stays' simulator, in 3 of 3,250 seeds. In two, a stayer with a backup from an earlier life said that a snapshot was not on its chain, and closed a healthy head.
In the third it went on from a checkpoint, and its history called a rejected transfer `saved`.

**Cause.** The start had undone the certified rounds above the stay's header, but their frames remain in the log's files. A node that lacks rounds searches those files first, and took any round that led to a certificate there.
So it ran the undone round again, and the true next one did not follow from it. After a single stay the node derives its rounds before it searches, which hid this. But it kept the undone round as a stand-in for a damaged log.

**Wrong guess.** That a watchtower's newer certificate had made the start cut at the second stay. It had cut at the first.

**Fix.** The search skips certificates that the manifest shows as undone, like every other source of rounds.

**Test.** `an_old_disk_takes_no_undone_round_back_out_of_its_logs_files` has the story, which reaches that search only with some timings. So `no_undone_round_is_salvaged_from_the_logs_files` has the mutant `salvage-undone-rounds`.
