# One limited token held up a wallet's other accounts

**Found by** a model tester, in three ways.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A flood of cancellations kept a large payment pending. | They were not rate limited, and each took the largest free entry. | They count as new ids, and wait for earlier payments. | `cancellations_of_new_ids_count_towards_the_rate_limit`, `a_stream_of_cancellations_holds_up_no_earlier_payment` |
| 65,536 orders with a later `created_at` made all others `busy`. | One pool for all accounts. | An account with under half an even share goes on. | `one_account_cannot_take_the_room_of_all` |
| 600 long polls used up the open files. | Each held a connection to the member. | At most 96 do, and the rest wait or poll. | `waiting_readers_share_a_few_connections_to_the_member` |

Such a token's cancellation of an unknown id is now written in its own account (`a_cancellation_for_one_account_takes_no_entry_of_another`). It still takes another's entry if that one is empty, or after a restart.
