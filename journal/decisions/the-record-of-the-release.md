# The record of the release

[The last record](liars-trades-and-amendments-on-record.md) had no `wallet move`, no second liar, few bulk withdrawals, and at most 2,000 transfers a second.
A model tester who wrote none of the product added those, ran the reproductions of earlier bugs, and read each change to the product since `f930ed57`.

No record has a lost or wrong `saved`, a double spend, a stale read, an id that was paid twice or a wrong payout. One has [wrong past balances and statements](#balances-that-passed-for-0).

## What was checked

Two checkers were used: [the project's](../../checker/README.md#promises-and-their-checks), whose README lists each promise with its check, and an outside one.
The outside one was taught format 3 with the first one's header hashes, and then caught 23 of 23 doctored records.

| Promise | How the record was held against it |
|---|---|
| P1: `saved` is signed by all, and stays | Every `saved` must name its snapshot in the verified chain that settled. |
| P2: value is conserved | The chain is replayed from the clients' own bytes, and compared with each header and the ledger's payouts. |
| P3: reads never fall behind | Each read is compared with the replay, and with the newest snapshot that any client had been told. |
| P4: nothing is dropped | Each transfer needs a final answer. One that was sent once and `refused` must never apply. |
| P5: one member exits in time | Heads end under load, most with a rollback. |
| P6: a deposit ends once | Each is followed to its credit or its refund. |
| W1 to W3: an id is paid once, and its ending is true | Orders are compared with the chain, while wallets are killed and their journals restored, damaged or deleted. |
| The same in the next head, and W7: a replaced key stays out | See below. |

**The record of a move** follows a pair of wallets through three heads on one ledger, with 80 sub-accounts in two assets. Over half of the orders are bulk withdrawals.
Each head ends under load. `wallet move` is killed up to five times, sometimes loses its own journal, and is run again. Then every order is sent again.
Each id's ending must be the same at both wallets and in every head, each sub-account must have what the endings add up to, and each outside payee must hold exactly its amount on the main ledger.

**Several liars** are now [an option of the checker](../../checker/README.md#a-lying-member).

## The final record

It ran on an optimised build of `667db35f`. Eight runs at a time shared 16 cores of a busy machine, so they show no speed. The project's checker counts rollbacks and wallets' faults too.

| Head | Requests | Saved transfers | Faults | Violations |
|---|---|---|---|---|
| 16 members, two of them groups, with trades and three amendments | 903,480 | 794,304 | 93 | 0 |
| 3 lone members with a watchtower, an object store, trades and rival wallets | 53,927 | 18,346 | 242 | **50** |
| 2 groups and a lone member, in two runs | 88,994 | 33,769 | 162 | 0 |
| 4 members with a group, trades and six amendments | 32,940 | 8,146 | 67 | 0 |
| Two liars among 3, 4 and 5 members, with 15,285 false messages | 60,574 | 18,055 | 75 | 0 |
| A group and two lone members, upgraded from 0.7.0 with killed starts | 24,208 | 9,109 | 25 | 0 |
| Outside: 4 members with watchtowers and two wallets | 366,425 | 327,011 | 38 | 0 |
| Outside: 2 groups | 375,108 | 303,896 | 20 | 0 |
| Outside: 3 members with I/O errors, and faults during the close | 452,524 | 375,053 | 16 | 0 |
| Outside: a group and a lone member, upgraded from 0.7.0 | 342,763 | 276,636 | 16 | 0 |
| Outside: 3 members that saved 36,000 a second through power cuts and lost disks | 1,798,029 | 1,785,948 | 12 | 0 |

The move took 9,641 ids through 80 faults, and gave 115,820 replies with no violation. It paid 5,521 bulk withdrawals.
A pair of wallets at a group took 4,901 ids through 37 faults. Of 131,202 transfers that were sent once each to a failing group, none that was refused was saved. Two lives of a head paid out exactly.

Two more runs failed.

- **The head of 16 first ran beside all the others,** and the checker gave up before its first fault of a node. It saved 300,000 transfers, but rounds took a second, so its 20 nodes never all said `saving` at once.
  The record also had 12 violations about transfers of its last seconds, which the aborted run had not read. The table has the same seed and load, run alone.
- **A third life never closed.** Its seed killed the ledger just as `headwater exit` started. That failed aloud, and the script does not run it again.

`9046478f` then changed `wallet move` and the statements' ids. Only two records were repeated on it, both with no violation: the move, with 3,375 ids and 38 faults, and the pair, with 4,930 and 25.

**Not covered:** real machines and real power cuts, faults at the peak rate, liars that show rival headers, lies among 16 members, and a move at a group or with swaps open.
No record has a thief, history that is gone (W4), a torn journal (W5), or `whole` batches (W8). Those have only their own tests.

## What was found

| Kind | Fault | Found by | Fixed in |
|---|---|---|---|
| Wrong answer | A token for another account asked about an id with today's date, and got 403. That confirmed a thief's payment, so the firm's `failed` became `saved`. It came with the fix for thieves' endings. | Reading, then real processes | `b14faca3` |
| Wrong answer | After a lost disk, past balances were 0. | A record | Open on `9046478f` |

### Balances that passed for 0

A member with an object store lost its disk. From then on it gave 0 for 42 balances at one kept snapshot, and four statements opened from that: one with 1, in place of 999,997,691. No money moved wrongly.

Kept balances are postings in the index, with a marker that says that they are there. The search for the marker began at an early round, so a volume in the store answered it.
The amounts were then asked for at the marker's own round. The new disk had indexed that round again, with no balances, and a local index goes before a volume. A missing amount counts as 0.
That cause comes from reading. It fits the kept folder, where a part reaches across the volume's end. The same run with another seed had passed.

### What the records missed

The records missed every other fault of that day, which others found by reading, by sweeps and at full size. Two show what these records are blind to.
The move's webhook receiver never failed, so no post was left behind in an old head. And no run hit the 250 ms in which a starved voting thread lost its member.

Three earlier runs failed through their own set-up. In two, the new script reused ids, or wanted an ending for orders made after the last settlement.
In the third, a node was started 128 s after its kill, as the script restored a backup on a machine with a load of 7,000. Its peers rightly closed. That seed passed on a calmer machine.

## The reproductions

Of 160 scripts, 151 pass on `667db35f`, among them all 23 about the bugs of 0.7.0. Three of those first failed in their set-up.
`bucket_with_object_lock` and `backlog_keeps_group_leaderless` timed out beside the records, and passed unchanged alone.
`partner_in_old_head_makes_webhook_skip` has its heads on two ledgers, where `wallet init --after` always refuses a file with a webhook. It now leaves that out for the command, as the error says.

Some scripts needed a step of the changelog.

- Those that changed a key by `sweep` now use `rekey`. In two, the thief's or the stranger's transfer is now refused, which is what they hoped for.
  `webhook_posts_thiefs_payments_after_failover` now demands that the thief cannot take its payment back, in place of demanding that it is not posted.
- A next head gets `wallet init --after` and dated orders, and `spoilt_copies_starve_contest` encodes version 3.
- `lost_object_blocks_for_ever` once waited 200 s for its filler to be saved. It looked like a stall, but one of 24 repeats showed the answer: 36 random bytes had been [taken for an old memo](../../docs/format.md#old-memos). The filler now avoids that first byte.

Two scripts about gateways exceeded their limit of 5 s of stall once, while 3,000 other processes were starting on the machine. Their contests won. They passed unchanged in every later run.

Nine cannot pass. Three set up what this release has changed on purpose, and six need a lying peer that speaks only 0.7.0's protocol. I read the test that replaces each.

| Script | Why not | The project's test | As strict? |
|---|---|---|---|
| `refused_transfer_is_saved_after_power_cut` | It waits for `refused` after `pending`. | `so_it_is_after_a_power_cut_at_any_point` | Yes, at 40 points. |
| `refused_then_saved_after_hand_over` | Its child is now refused before it is logged. | `each_leader_of_a_group_takes_it_over`, `a_node_that_is_catching_up_logs_only_what_its_state_allows` | Yes. |
| `two_sound_nodes_never_close` | A restarted node now needs an order. | `a_group_whose_nodes_have_not_heard_its_peers_closes_on_an_order` | The same story, under the new rule. |
| `catch_up_reply_too_large` | The lying peer | `many_large_rounds_under_one_certificate_reach_a_new_disk_in_pieces` | Yes. It has less data, and bounds each message. |
| `checkpoint_withheld_unnamed` | The lying peer | `a_seal_that_never_runs_pays_no_proposal` | Yes for the second seal, which it tries with a deposit. |
| `group_never_closes` | The lying peer | `no_change_of_leader_begins_the_count_anew` | Its limit is tighter. Hand-overs stand in for the lie. |
| `history_without_certificates` | The lying peer | `liars_leave_only_a_short_run_with_no_certificate` | It bounds the cause, and not the size of a reply. |
| `ignored_messages_take_a_gigabyte` | The lying peer | `what_no_honest_member_could_send_is_not_decoded` | It bounds the cause, and not the memory. |
| `stall_names_nobody` | The lying peer | `a_hold_below_every_certificate_that_was_shown_is_still_owed` | Yes, step for step. |

The outside checker allows two answers that it did not know, both as documented: a group's `unknown` [after 2.5 s](../../docs/operate/groups.md#deadlines), and a wallet's `not_ready` for an order that is dated after the head's end.

## Changed tests

| Change | As strict as before? |
|---|---|
| `test_pages_need_no_finality_after_a_stalled_turn` | Stricter, as a known issue now passes. |
| The wallets' simulator's allowances for thieves | Stricter. Both known issues' excuses are gone. |
| Its `lacks_sweep` | **Looser, with cause.** An id may read `stopped` where the sweep that would show a memo to be a thief's is gone. |

## Afterwards

The wrong past balances are fixed, so the cell above holds only for the build that it names. A kept balance now counts only if the index that gives its amounts also has its marker. The record was not repeated after that fix.
