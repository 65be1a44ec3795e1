# A dated statement at a leaver said to try again for ever

**Found by** a model tester, as a lead, which then reproduced on real processes.

**How it showed.** At the node of a firm that had left, `statement --to TIME` failed with "no certificate backs snapshot 133 yet: try again". The same command worked before it left.

**Cause.** A search by time started at the snapshot that the status calls saved. But a leaver [shows nothing from the agreement on](../../docs/operate/amend.md#a-firm-leaves), and an empty answer was taken for a certificate that is about to come.

**Fix.** At a leaver, history ends at its horizon. A period that ends before that gets its statement. Any other is refused for good, with the snapshot to end at, as the head has gone on without that node.

**Cost.** One more request for the status in each statement.

**Tests.** `a_dated_statement_at_a_leaver_is_made_or_refused_for_good`, which was expected to fail, and `a_leaver_gives_the_statement_of_a_period_that_it_saw_end`.
