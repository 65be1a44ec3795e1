# A dated statement at a leaver says to try again for ever

**Open.** No fix has been tried.

**Found by** a model tester, as a lead, which then reproduced on real processes.

**How it shows.** At the node of a firm that has left, `statement --to TIME` fails with "no certificate backs snapshot 133 yet: try again". The same command worked before it left. From that node's archive, with the old manifest, it still does.

**Cause.** A search by time starts at the snapshot that the member's status calls saved (`Timeline::new`). The leaver gives no round for that one, and `Source::rounds_after` takes an empty answer for a certificate that is about to come. Why the leaver gives none has not been traced.

**Test.** `a_dated_statement_at_a_leaver_is_made_or_refused_for_good` is expected to fail.
