# Income that nobody had seen came back as a sweep

**Found by:** A model tester, on real processes.

**How it showed:** A customer's payment was in no page that the firm had read and in no post. After a move, or the sweep of a former address, it showed only inside a `sweep`.

**Cause:** The wallet knew nothing of its readers, skipped accounts that no journal had, and took all from a former address as credited.

**Fix:** The journal notes each token's feeds, and whether it has had an empty page past the settlement. A move needs that, and each account's webhook place, or `--credited`. What a sweep brings beyond the former address's balance at its feed's end is `received`.

**Other options and wrong guesses:** Keeping every cursor would write at each poll. Two facts a reader are enough.

**Cost:** One look at a feed counts as a reader. The first sweep from a former address reads that address's history, once in each run.

**Tests:** `no_payment_is_left_behind_unread`, `no_payment_is_left_behind_unposted`, `what_reaches_a_former_address_late_is_new_money_when_it_is_swept`.

**Found in the fix,** by a model tester on real processes: credited money that passed through a second former address was `received` again, as each address had its own tally. They now share one (`money_that_passes_through_a_second_former_address_is_credited_once`).

**Left at first:** a reader is unknown if it only ever read under 0.8.0, or at a journal that is not given. Asking for `--credited` of every such journal would end that, but would also refuse every move and half-done move from 0.8.0, so it was not done. Expected to fail: `no_payment_is_left_behind_unread_by_a_reader_of_release_0_8`.

**Later.** That test passes, and [the book notes readers](a-move-did-not-know-a-reader.md). [One case](a-move-misses-a-late-reader.md) is open.
