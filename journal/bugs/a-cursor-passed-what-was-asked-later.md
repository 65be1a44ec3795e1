# Cursors and webhooks never got what they had passed

**Found by** model testers, on real processes. EUR that came before `all_assets` was set was never posted. Posts for sub-accounts overtook the account's, and a batch that got 413 was repeated for ever.

**Cause.** One place stood for all assets and offers. An account and its sub-accounts were two streams.

**Fix.** A cursor names what it has asked for, and gets 409 with `resume_from` if it asks for more. The webhook keeps a place for each kind of item, and has one stream for each account, which starts at the lowest of them. A batch is halved after a 413. The status has any error that lasts.

**Cost.** Cursors have a suffix that 0.8.0 cannot read. New payments wait while a webhook posts what it had passed. A cursor of 0.8.0 stands for what it is first used with.

**Test.** `a_reader_or_a_webhook_that_asks_for_more_gets_what_it_had_passed`, `posts_keep_one_order_across_sub_accounts_in_batches_that_the_receiver_can_take`.
