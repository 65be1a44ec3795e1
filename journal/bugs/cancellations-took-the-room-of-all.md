# One customer's cancellations made the wallet busy for all

**Found by** a model tester, on real processes. A token with no money sent 65,536 orders and as many cancellations, all dated 59 s ahead. The firm's only payment then got `busy`.

**Cause.** A cancellation's share was the length of the line of verdicts, and one that is dated ahead waits in another line.

**Fix.** The engine counts each token's pending ids that have no order, in whatever line. One count for all would have let a customer block the firm's cancellations, and the removal of its own token.

**Cost.** None.

**Test.** `one_callers_cancellations_leave_room_for_the_others`.
