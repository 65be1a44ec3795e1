# Four waits that ended too early, or never

Each had been left as a known issue, for the reason given. None gave a wrong answer.

| The problem | Why it had been left | Now |
|---|---|---|
| An order to close at a leaderless node with no path to the ledger stayed there until the stall limit. | It needed a new message, and a rule for a mate that has lost data. | Each node's report says whether it has decided to close. A mate follows once its own certificate is as good, which also serves a wiped one. The case by which a closing node went on counting is gone. |
| A follower said `not_here_yet` at once while its leader downloaded the part. | The leader's reply would have had to say that it was downloading. | The node that looks does the waiting, so no reply changes. The server's two loops for look-ups and receipts are gone. |
| On a disk whose reads hang, look-ups took 20 s and resends got no answer. | A deadline could fail every try on a disk that is only slow. | History has the same 5 s as any read. The job runs on and counts against the limits, so the next try finds its pages cached, and tries cannot pile up. A resend is told `unknown`, as it may be saved. |
| With short blocks, a member that was back from an outage closed while its peer's dial was still failing. | Not built. | The grace is 13 s, where it was 4: a dial's 10 s, and the 3 s until the next. |

**Options for the grace.** Beginning dials on a fixed beat would have covered peers, but not a peer's own connection to the ledger, which this member cannot hurry.
A peer that is gone and one whose dial hangs look the same, so the cost is that a close which is due after an outage comes up to 9 s later, if blocks are under 2.6 s.

**A wrong guess.** A start with a logged count had always passed for the end of an outage. That went unseen while the start's own 5 s were the longer wait. It now counts as one only if the first view takes over a second.

**Tests.** Each failed first: `an_order_to_close_at_the_one_with_no_ledger_is_carried_out_by_the_other`, `a_look_up_waits_for_a_download_until_its_deadline`,
`so_it_does_if_only_reads_hang`, `a_resend_is_answered_in_time_and_only_once` and `short_blocks_leave_peers_time_to_give_up_a_dial_and_find_the_ledger_again`.
