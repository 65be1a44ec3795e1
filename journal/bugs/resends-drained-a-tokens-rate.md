# Resends drained a token's rate

**Found by** a model tester, on real processes.

**How it showed.** 26 of 30 new ids were refused at a fifth of the limit, and a whole batch that was retried never got through.

**Cause.** The wallet charged before it looked, and kept what a refused batch had taken.

**Fix.** It looks first, and charges a whole batch all or nothing.

**Cost.** One more trip to the engine's thread for each request.

**Test.** `resends_and_a_refused_whole_batch_use_up_nothing`.
