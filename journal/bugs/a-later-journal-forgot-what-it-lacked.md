# A later journal forgot which ids it lacked

**Found by** a model tester, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a second move, an id that a late account had paid in the first head read `failed`. | The new journal took every account of the old one as complete. | It asks the old journal whose ids that lacked. | `a_second_move_keeps_the_doubt_about_an_account_that_joined_late` |
| A cache was damaged before the book had adopted the old ids, and one was paid again. | Only the cache knew of the earlier settlement. | A doubled file has its time. A journal that loses its cache lacks all earlier ids from then on, unless it has their archives. | `a_cache_that_is_lost_before_the_adoption_pays_no_old_id_again` |
| Two wallets were joined, and one's stale journal was not named. | Only the journal that had read most was judged. | A whole journal stands in only for one that shares an account with it. | `one_wallets_whole_journal_does_not_hide_that_anothers_is_stale` |

**Cost.** An account that first joins at a second move needs `new = true`, or older unknown ids get 410. A journal that 0.8.0 made lacks the doubled file, so only its book's adoption guards it.
