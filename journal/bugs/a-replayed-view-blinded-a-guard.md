# A replayed view blinded a guard for good

Found by `tests/processes/old_connections.rs`, once every trial counted and there were twelve. It had stopped at the first trial that passed.

**How it showed.** Open connections to the ledger began to repeat their last answers. In one trial a watchtower and four nodes stayed at block 15 while the ledger went on past 250, though new connections worked. They called every answer "behind". None would have seen a close.

**Cause.** A reply to an offer or a question begins with a stamp: the ledger's id, and its final height. A view begins with the id and the block time. So a view that was replayed to an offer read as a final height of 1,000, or 20,000 at the default pace. The client noted that height before it found the rest of the reply garbled.

**Fix.** A stamp is believed only once the rest of its reply has been decoded. Views already went that way.

**Not taken.** A nonce or a tag in the stamp would tell them apart too, but changes what released programs read.

**Test.** `a_view_that_is_replayed_to_another_request_puts_no_later_answer_behind` failed without the fix. With it, 432 timed trials behind a round robin, 24 at a time on four cores, were all within the three blocks that the test allows.
