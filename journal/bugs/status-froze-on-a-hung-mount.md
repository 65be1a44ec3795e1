# A few status requests froze a node whose mount hung

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** With `statfs` blocked, five requests for `/v1/status` took all the network's threads. The node no longer followed the ledger, missed a stale close, and was paid 0.

**Cause.** The route measured the disk, twice, on the async workers: once itself, and once inside `history_status`, which also takes locks that disk work holds.

**Fix.** `Gauge` measures on one blocking thread, and never starts a second measurement while one is under way. After 1 s the status goes out without free space, with
history's last figures, and with a trouble that says so. The watch on other services' certificates read its CA file on those workers too, and no longer does.

Measuring on a timer was dropped: an idle node would wake for nothing, and a status would lag behind what an operator has just done.

**Test.** `a_hung_disk_takes_one_thread_however_often_the_status_is_asked`. Its first form passed on the old code, as its stand-in member failed the request before the disk was reached.
