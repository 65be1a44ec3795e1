# What leaves a member before its write is synced

A model developer read every place in `crates/head` that appends to the log, and what is sent after it. Nothing was run, and nothing was changed.

| What leaves | It waits for | Where |
|---|---|---|
| A signature | Its round, its marks, and the watchtower's mark | `Signing::sign_logged`, `Tower::lets_sign` |
| A hold | Its certificate and the best one, also at the watchtower | `Votes::hold` |
| `saved` | Its certificate, and then the full set of holds | `Votes::save`, `Holds::tell_logged` |
| `pending` | Its chunk | `Outcomes::tell_pending` |
| The refusal of a logged transfer | The record of its end | `Outcomes::answer_finished` |
| A word on the time | That word | `OwnWord::durable_ms` |
| `accepted`, for a close, an end or a postponement | All that was logged before | `Reads::accept` |
| A close | The decision | `Duties::run` |

`Rules` asserts the first two again on the way out. These do not wait:

| What | Does it matter? |
|---|---|
| `saved` and a close, once the log has failed or hangs | No. The certificate is on disk by then, and every member has held it. A member with such a log holds nothing new. |
| Answers after a final `Settle` | No. Nothing is offered again. |
| A seal | No. It is never logged by itself. Peers hand it back, and marks cover a liar that does not. |
| A group's word to peers that a node is retired | No. It is the operator's order, and is never taken back. If the node forgets it, a peer hands it back, so an order that was not confirmed may still take effect. |
| `Fenced`, before the proof of succession is logged | A peer that is killed within about a second forgets the proof, and the new process sends it again on its next link. If the old one dials first, that is [the open case](../bugs/a-peer-with-no-proof.md): a stall, and no loss. |
| `pending` for a resend on a restored backup | **It did.** [The resend now has a record of its own](../bugs/a-resend-rested-on-a-backups-record.md). |

## A second reading, with beats and the ring

Another model developer followed a step from `crates/step` through the node's log writer into the store: segments, their indexes, parts of history and checkpoints.

**One fault was found.** If io_uring itself failed while a write was under way, the log took that for the write's failure, and rightly wrote the records again. But the first write could
still end, and its result then lay in the tray. The next append took it for its own, so a vote could leave before its record was durable. Nobody has seen the ring fail so. Each write now
empties the tray: `the_late_end_of_a_write_that_was_given_up_does_not_pass_for_the_next_ones`.

These were looked at, and hold:

- A segment is reused only once history has its rounds in a synced part and a synced index, and a certified checkpoint on this disk is past them.
- A signature that rests on `Chosen` also needs the round before. That round's record is held back for the next sync, but `append` releases it first.
- A segment that ends between `Chosen` and its round repeats `Chosen` in the next opening.
- The closing frame is never synced, and nothing waits for it.

| A rule of the step | Its test or mutant |
|---|---|
| What a beat signs, and that a header's version decides how | `format/tests/format/beats.rs`, the vector `head_v3`, `take-any-kind-of-signature`, `trust-beats` |
| The largest certificate fits a ledger transaction | `the_largest_of_each_operation_fits_one_transaction` |
| Receipts show nothing else, and salts stay secret | `a_receipt_shows_its_payment_and_nothing_of_anyone_else`, `knowing_all_but_one_members_salt_does_not_let_one_test_a_guess` |
| `Rules` asserts each part's conditions | `sim/tests/sim/assertions.rs` |
| Any part can leave alone, and an idle head is silent | `votes-wait-for-a-seal`, `the_last_transfer_needs_no_further_round_and_an_idle_head_runs_none` |
| Nobody seals over 64 rounds ahead | `seal-past-the-open-rounds` |
| A hold counts only from its author's present link | `keep-old-holds`, `hold-by-number` |
| Headers do not depend on beats | `members_agree_though_each_has_other_signatures_in_its_certificates` |
| A signature waits for the inputs, and a replay reaches the same header | `sign-before-sync`, `forget-the-chosen-round`, `no-log-sync` |
| A hold waits for the certificate, and an answer for the holds | `hold-before-sync`, `saved-before-sync` |
| New links buy no budget, and false logged bytes are no damage | `new_links_buy_a_peer_no_more_checks`, `a_chosen_round_is_checked_and_run_unless_its_bytes_are_not_those_sealed` |
| A mark may precede execution | `sign-before-mark`, `mark-false-chunks`, `mark-only-what-has-run` |
| In a group, on disk means committed | `durable-without-majority`, `commit-before-own-entry`, `lead-without-the-chosen-round` |
| Which rounds have an older version | `one-old-seal`, `member/old_rounds/tests.rs` |
