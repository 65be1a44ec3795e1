# A reply with no end slowed a webhook

**Found by** a model tester, on real processes.

**How it showed.** A receiver answered 200 with no length, and kept the connection open. It got one post in 15 s, and no error showed.

**Cause.** Each reply's body was read to its end, to keep the connection.

**Fix.** A body gets one second. After one that takes longer, none is waited for during ten minutes.

**Cost.** Such a receiver gets a new connection for each post.

**Test.** `replies_whose_bodies_never_end_are_waited_for_only_once`.
