# An upgrade dropped a former address from the feed

**Found by** a model tester, on this release before it was out. With early history gone, a key was changed under 0.6.0 while five payments waited to be posted. After the upgrade they never were.

**Cause.** Where history is gone, a sweep counts as the first only if the wallet saw it reach a new address. A cache of 0.6.0 has no such note, and its bookmark is past the sweep.

**Fix.** Such a cache's former addresses count as seen, as they did for that release.

**Test.** `the_formers_of_a_cache_with_no_notes_count_as_swept_to_a_new_address`.
