# A thief could change a final status

**Found by** a model tester, on real processes.

**How it showed.** `failed` became `saved` when a thief paid the very order in the next head. And a thief that adopted its own older endings made a wallet with all history say `stopped`.

**Cause.** An exact payment was believed before the order's date was looked at. Rival endings were compared by their own snapshots, which a stranger can choose.

**Fix.** A failure by date comes first, and the payment is shown in `other_payments`. A stranger's ending counts from its adoption, and a link from when its book's adoptions were complete. A confirmed ending is never displaced.

**Options and wrong guesses.** The simulator's thief now plants endings, names any heir and pays the very order, and two excuses for `stopped` are gone. That found four mistakes in the first attempt: an adoption from before the planting counted as its date; so did a second adoption after it; early links had a rule of their own, which made the order circular; and a book that inherits its memos through another book never looked complete.

The excuse for a sweep in history that is gone stays, as that wallet lacks history. Two wallets that both used an id before they were joined have told two final answers, so no rule is right for both.

**Cost.** In the next head, a resend with no date gets 410 at a journal that never saw the id, although it was paid.

**Test.** `a_failure_stays_when_a_thief_pays_the_very_order_and_that_payment_is_shown_beside_it`, `an_older_ending_in_a_thiefs_book_counts_only_from_its_adoption`, and the seeds with bold thieves.
