# Endings came before each other in a circle

**Found by** seed 611101681 of the wallets' simulator. A model tester had named the cause from earlier seeds.

**How it showed.** A thief had ended an id unpaid in three books of a new head. The wallet answered 410 for its rivals, where the id had failed with the head before.

**Cause.** Which ending came first was a set of tests on pairs. A stop ranked differently against an older rival than against a younger one, and an ending that an unfinished book had adopted ranked after that book's own links.
So each of the three came before the next. The wallet went round up to 64 times, and stopped wherever it met an outcome again.

**Fix.** Each ending has one rank, which no other ending bears on (`ranks.rs`): its moment in a source of the firm's, and then its moments in the books that lead there. One gives way only to a lower rank.
The loop is gone, and so are the rule for stops and two mutants. The one exception is the order of memos from before version 3 among each other.

Which books are the firm's no longer depends on a wallet's file alone. Only an owner can close a book, so a closed book of a listed owner's counts as listed. A wallet that lacks that account used to give 410 for its payment, and now says `saved`, as the others do. The simulator's excuse for that is gone.

**What failed.** At first adopted memos ranked by their link among a book's first adoptions, and so after a thief's earlier adoption in the same snapshot. A story found that.

**Left.** A rank shows which ending is older, and not who wrote it. An unpaid ending before a payment in another book still [gives no status](../decisions/two-endings-and-no-status.md), as does an older ending under an owner that a command does not know.

**Cost.** None measured. Only ids with two endings are ranked.

**Tests.** The seed, and `no_cancellation_is_told_beside_an_older_payment_in_a_book_that_was_joined_later`. 100,000 new seeds then passed: 60,000 divided, 20,000 besieged and 20,000 others. That cannot show that no fault is left, as earlier ones took 100,000 or more each.
