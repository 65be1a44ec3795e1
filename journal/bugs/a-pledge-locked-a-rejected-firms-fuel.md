# A pledge locked the fuel of a firm that was never let in

**Found by** a model tester.

**How it showed.** A proposed firm started its watchtower, and no member approved. That key's fuel was then locked until the head's next amendment or its end, in which the firm has no say.

**Cause.** A watchtower pledged its key as soon as it saw the head of its manifest.

**Fix.** It pledges once it has a certificate under that manifest, or a later one.

**What would not work.** Any certificate, as a joiner's node hands on the ledger's at once.

**Cost.** Until then a command can empty its key. Its firm has signed nothing yet.

**Test.** `a_watchtower_pledges_nothing_for_a_mere_proposal`.
