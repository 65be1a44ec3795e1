# A begun batch lost its claim on money

**Found by** a model developer, as a lead, and then shown in the simulator. A `whole` batch was half paid, and the partner spent some of the money. The rest failed, and an older batch that was not begun got what there was.

**Cause.** A wallet knew that a batch was begun only from the task of its saved order. That task is gone once the order log has been shortened, and never reaches a wallet that gets the batch by a resend or a hand-over.

**Fix.** The tasks that are left say so themselves. They are marked when the log is shortened, when their batch comes with a saved id, and when the partner hands them over as `"rest": "begun"`.

**Options.** Writing all of a batch's tasks again at its first payment would double the log's traffic.

**Cost.** One byte for each pending order. A token with no `accounts` can call a batch begun, and so go before batches that are not. It could cancel those anyway.

**Tests.** The three `a_batch_stays_begun_…` of the simulator. Their mutant ignores the mark, and fails each.
