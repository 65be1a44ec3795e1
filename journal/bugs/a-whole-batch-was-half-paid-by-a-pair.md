# A whole batch was half paid by a pair

**Found by** a model tester, on real processes.

**How it showed.** A standby took over from a wallet whose withdrawals waited for room, and spent the batch's money. After a crash, 5 of 10 wages were paid. Orders behind the oldest 1,000 were not handed over. A batch that another copy was paying was called uncovered.

**Cause.** Orders did not know their batch, and went over one by one. Waiting counted as idleness. A new balance was held against an older read of the book.

**Fix.** Each order keeps its batch. The engine pays what is left of one only while all of that is covered, and fails it all once one has failed. The partner gets it as one, and each order once. The status counts what is `waiting`. A refusal needs a read after its listing.

**Options and wrong guesses.** Giving all orders a verdict as soon as a listing is short would be wrong, as the wallet's own dropped links may be what spent the money. So verdicts follow the first failure that the book shows.

**Cost.** The order log has version 3. All funded orders of a 0.8.0 journal count as one batch. A partner of 0.8.0 refuses such a hand-over until it is upgraded.

**Test.** `crates/sim/src/wallets/tests/wholes.rs`, `a_whole_batch_passes_to_the_partner_as_one_and_fails_as_one`, and the tests in `crates/wallet/src/partner`.
