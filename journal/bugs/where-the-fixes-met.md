# Bugs where the fixes for 0.9.0 met

**Found by** the project's own tests, once the fixes were merged.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| A real S3 server refused every listing. | Logs now show a URL's path as a hash, and the bucket's URL was built from that text. | It uses the real URL. | `a_real_s3_server_serves_history_and_restores_it` |
| A close for a stall came later than its bound. | The 13 s for peers to reconnect followed every lapse of the lease. | Only an outage that hid blocks gets them. Any other lapse gets five blocks. | Seed 3500001211 |
| A leader handed over though all nodes had the same thin link. | Its heir had to match only what had come in during a quiet moment. | Bytes received are averaged as bytes sent were. | `nor_from_a_thin_way_in_that_all_have` |
| A leader whose links keep breaking stays for good. | It seems that a hand-over to a node with a hung disk uses up that node's one turn in the stall. | None yet. | `a_leader_whose_links_break_tries_again_an_heir_that_was_hung` is expected to fail |

These tests were changed, and nobody else has read the changes yet:

- `a_mark_leaves_before_its_round_has_run` rested on one race between a disk and the executor. It now needs one early mark in ten rounds, which its mutant never makes.
- Two tests of a deposed leader's orders now use a head with no deposit, as the new record of deposits hid their mutants.
- `every_node_rejects_what_was_pending…` also asks a follower with no leader, as a settled group now has one.
- The simulator's last check of progress deposits once more if its clients have no coin to send.
