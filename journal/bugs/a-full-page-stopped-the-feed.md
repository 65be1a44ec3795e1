# One busy round of another asset stopped a wallet's feed for good

**Found by** a model tester, on real processes. After 1,500 payments of EUR, or 1,200 lapsed reservations, in one round, the coin's feed, statement and webhook gave the same empty page for ever, and `/readyz` said 200.

**Cause.** A member counts a page's 1,000 movements before it hides those that the reader has not asked for. The wallet rounded the page's cursor down to a whole snapshot, and so asked for the same page again.

**Fix.** The snapshot in which a cursor stops counts as named. The wallet reads that round whole, and goes on after it. The other option was to follow the member's cursor through the snapshot. That takes a request for each thousand movements, and a liar could keep it going without end.

**Cost.** One more round is read for each page that stops inside one.

**Test.** `readers_of_the_coin_get_past_a_round_with_over_a_page_of_another_asset`.
