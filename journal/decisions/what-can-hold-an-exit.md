# What can hold an exit

**Problem.** The fixes for 0.9.0 put new conditions on closing, contesting and paying. None may let a peer that lies or vanishes keep a member from its money. We went through the changes since 0.8.0, and gave each condition a test of that.

| Condition | Why a peer cannot use it | Test |
|---|---|---|
| An order at a node that has not heard everyone names a snapshot | Naming one is always enough | `with_its_peers_and_watchtower_gone_it_closes_on_an_order_that_names_its_snapshot` |
| So does one before the node has seen the ledger | Likewise | `an_order_that_names_its_snapshot_needs_neither_a_peer_nor_a_view_of_the_ledger` |
| So does one at a group's node with no mate | Likewise | `the_operator_closes_at_the_last_node` |
| A node vouches for no peer before it has heard its watchtower | It is one more absent peer | `a_peer_that_never_hears_its_watchtower_keeps_nobody_in_the_head` |
| A turn forgets that the peers were heard | Not at a process that saw it coming. Any other takes an order | `a_joiner_that_vanishes_cannot_keep_the_head_open`, `a_member_that_is_left_alone_at_any_step_closes_by_itself_or_after_a_restart_on_an_order` |
| A mate vouches only under the same manifest, and if it has spoken lately | Mates turn by their own log | `a_group_closes_by_itself_if_a_joiner_and_its_peer_vanish_at_the_turn` |
| A stall closes nothing with no lease, or just after one returns | Only the ledger gives leases, and the waits have a limit | `outages_that_keep_coming_do_not_keep_a_head_open_whose_peer_has_vanished`, `a_group_closes_if_only_a_node_that_cannot_lead_reaches_the_ledger` |
| A firm that has yet to join takes no order | The ledger's header outranks any of former keys | `a_joiner_on_a_backup_from_before_it_joined_exits_alone_whatever_former_keys_show_it` |
| A leaver counts no stall, and takes no order once the ledger has turned | Until then it takes one. Afterwards the ledger would refuse it | `a_leaver_still_closes_if_the_others_vanish_at_the_turn` |
| A leaver's approval waits for deposits and lists | It is a member meanwhile | `a_leaver_waits_for_its_list_and_can_close_meanwhile` |
| A joiner's `rekey` holds up an approval | Likewise | `a_joiners_rekey_that_comes_with_the_last_approval_holds_up_the_agreement_and_no_close` |
| A take-back pays for a trace, and a start looks for one | A close waits for neither | `neither_an_unchecked_approval_nor_a_trace_holds_an_order_back` |
| Members fetch from a leaver | A close needs only a certificate | `a_leaver_that_never_answers_keeps_them_from_no_exit` |
| Nothing is signed with no reserve for both fees | The close goes by the old fee | `a_member_signs_nothing_under_a_fee_that_it_cannot_pay_and_can_still_leave` |
| The old fuel key pays until the turn is final | It is given up when it cannot | `the_old_fuel_key_pays_for_a_contest_at_the_old_fee`, `an_old_fuel_key_that_a_thief_empties_is_given_up_at_once` |
| Certificates are compared by rank | Former keys' numbers count for nothing | `a_high_number_of_former_keys_on_a_new_disk_does_not_keep_a_member_from_contesting` |
| A kit of a later manifest waits for the ledger to show that | No true one exists before | `a_kit_of_a_later_edition_counts_once_the_ledger_shows_its_manifest`, `a_made_up_edition_in_its_folder_disarms_no_watchtower` |
| `exit` looks its key up on the ledger | It asks no peer | `a_joiner_exits_with_a_kit_from_before_it_joined_whatever_number_that_has`, `an_exit_waits_for_a_ledger_that_is_down_at_its_start` |
| A source's gains in other assets have three turns | Each source has its own | `gains_in_another_asset_that_are_shown_one_by_one_cost_three_contests` |
| `close` does nothing with too little fuel | Only the key's owner can spend that | `an_order_with_no_fuel_is_kept_across_a_restart_and_carried_out_once_it_has_some` |
| The ledger refuses a revoked key, and takes revocations for free | Only an owner revokes, and in room that nobody has paid for | `only_the_owner_revokes_and_only_on_the_ledger_that_it_signed_for`, `free_revocations_take_little_room_and_none_from_a_paying_bid`, `a_revocation_cannot_take_back_a_queued_contest` |

`Settle` has no new condition. Six of these tests were missing, and none of them showed a fault.

## Leads that were no bugs

- **Fuel in 100 tiny entries did not settle.** A transaction has at most 64 of them, so the guard first merges some, for a routine fee. With exactly two dispute fees, that leaves it one coin short, which `exit_fuel_lacking` then asks for.
  With a few coins more, up to 1,000 entries settle (`an_order_is_carried_out_with_fuel_that_comes_later_in_tiny_entries`). We do not have the tester's amounts.
- **A node that was restored after a settlement gave 7 receipts that a checker refused.** On processes, its receipts for payments after the backup have no holds, as nobody holds after a close. They lead to the settled header,
  and `receipt verify --ledger` passes them all. We do not have that checker, and suppose that it asked for holds.
- **A proposal to end cannot be taken back.** No page says that it can. It ends the head only if all propose it, on the newest snapshot, and any member can close alone anyway.
