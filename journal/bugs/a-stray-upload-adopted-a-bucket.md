# A node adopted another bucket on the strength of its own upload

**Found by** a model tester, on real processes. The endpoint led to an empty bucket from just before an upload. The node then wrote a marker there, uploaded all history, and showed no trouble.

**Cause.** A store with no marker counted as the member's if it had any part, and lacked none that had left the disk. The part that had just landed there was enough.

**Fix.** The part that is next to upload proves nothing. A node that has stored parts also needs to see one of those.

**Cost.** None. The one upload that was under way still lands in the other bucket.

**Test.** `a_bucket_that_takes_the_stores_place_during_an_upload_is_not_adopted`.
