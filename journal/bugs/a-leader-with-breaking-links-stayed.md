# A leader whose links kept breaking stayed

Found by a model tester, on real processes.

**How it showed.** Each of the leader's connections to a peer broke after 12 KB, and the work was larger. Both followers had a sound path. The group closed the healthy head at the stall limit.

**Cause.** Each new link started the path's clocks anew, so the peer was never silent. The turns before a close needed 3 s of unbroken links.

**Fix.** Three links that break while work waits, with no round certified, make the path count as cut. The turns before a close need 3 s with no peer silent, whether or not links break. Dropping that wait too gave needless turns when a peer was paused.

Counting acknowledged bytes was not built: a parcel is sent whole on each link, so bytes that arrive show no progress. A certified round does.

**Cost.** A peer that keeps restarting causes up to two hand-overs in a stall.

**Test.** `group_hardships::a_leader_whose_links_keep_breaking_hands_over`.
