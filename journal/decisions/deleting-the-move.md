# Deleting the move

`wallet move` and `wallet init --after` brought a wallet's accounts, ids and balances into the next head. Every model tester of them found new losses, and no simulator ran [their rules](what-a-move-may-believe.md).
[The stay](the-stay.md) keeps a head alive instead, and after a whole settlement a firm begins a new book that pays only later orders. So both commands went, with about 7,000 lines, half of them tests.

## What had to stay

| Part | Why |
|---|---|
| The engine's rules for an earlier head, and archives | A moved wallet has told callers of that head's ids. The simulator still makes such journals, by `Cache::inherit`. |
| Signposts | Payers may have stored addresses that name the old head. |
| `feed_from`, held feeds, and plain `wallet init`'s search for a replaced key's spends | A moved wallet can lose its journal, and would then credit a thief's round trips. |
| Facts about former addresses | They keep such an address out of the feed. Facts about readers are only recognised. |
| `journal_id` in the status | A partner of 0.9.0 takes a wallet without it for one of 0.8.0, and then accepts unsealed cursors. |

`wallet init --after` also worked within one head. Keeping the journal and listing the old address as `former` does the same, so that went too.

## A move that has stopped halfway

No journal of 0.9.0 says that its move has finished. Only the signposts in the new head do.

| Option | Verdict |
|---|---|
| Start anyway | The first start converts the journal, after which 0.9.0 cannot finish the move. Money would stay at the carrier, with no record of whose it is. |
| Refuse unless every account of the move has a signpost | A firm may have chosen never to move a second owner. Its wallet could never be upgraded. |
| **Refuse if an account's move has begun and it has no signpost** | Kept. It is checked before the journal is opened, and only once, so later starts need no member. |

## The testers' stories

Model testers had left 22 reproductions of bugs in moves. Each that still applies has a test of the new way.

| Story | Test, in `tests/processes/wallet/` |
|---|---|
| A resend pays twice. An order from after the settlement fails in the next head. | `next_heads.rs`: `a_resend_pays_nothing_again_whatever_became_of_it_and_whichever_journal_is_lost` |
| A command pays the wallet's id again. | `no_command_pays_an_old_id_once_init_has_succeeded` |
| An account that is added later has no old ids. | `an_account_that_is_added_later_pays_no_old_id` |
| An id that the old wallet cancels is paid in the next head. | `a_wallet_that_runs_on_in_the_old_head_ends_no_id_that_the_next_one_pays` |
| A replaced key spends in the next head. | `an_account_whose_key_was_replaced_is_refused_as_that_key_would_spend_again` |
| A thief turns `head_settled` into `saved`. | `thieves.rs`: `a_thief_in_the_next_head_gives_no_other_ending_to_an_id_that_has_failed` |
| The next head ends halfway. | `new_heads.rs`: `the_same_balances_come_back_in_a_third_head_if_the_second_ends_after_the_deposit` |
| camt.053 counts a moved balance twice. The Rust client cannot read its statement. | `agreement.rs`: `all_records_of_random_orders_agree_also_in_a_new_head` |
| A partner in the old head hands orders on, or makes the webhook skip. | `hand_overs.rs`: `nothing_passes_to_a_partner_in_another_head`. It has no webhook, whose place comes with the status that is refused. |
| A statement loses its payment ids. | `statement_ids.rs` |

The other nine were taken to be about what only a move did: its marks, its checks of readers and webhooks, its least deposit, old reports from archives, and freed rows of the same account.
Two promises went with them. Nothing now stops a firm from restoring its balances in two heads, and it must itself credit the old feeds to their end.

`tests/processes/upgrade/moved.rs` runs this release on what the real 0.9.0 stored in a finished move and in a killed one. It has no archive in the finished journal, and no second owner.

## A second reader

A model tester held the 22 stories and the deleted tests' names against what is left. The table above is true. Of the rest, these still applied:

| Story | Outcome |
|---|---|
| An old id in an asset that the next head lacks gets 400. | [It still did](../bugs/an-old-order-was-called-a-mistake.md), as did one to an address of the old head. Fixed. |
| Passing read errors make an archive gone. | `an_archive_that_gives_errors_is_not_gone` has it. |
| An old head's `since` lets a member hide income. | The rule for moved wallets had lost its tests, and has a new one. A new book has no such rule, since its accounts are new. The manual now says to take `since` out. |
| `feed_from`, and `wallet init` with a first key that can spend again | They had lost their tests, and have one in `moved.rs`. |
| `wallet init` finds a replaced key's spends, and a feed that no move has checked is held. | **No test.** Each needs another folder that 0.9.0 has written. |
