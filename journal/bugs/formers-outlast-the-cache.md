# A command forgot `--former`

**Found by** a model tester. After a sweep with `--to-used`, a flipped bit set the cache aside, and a file was paid again. Reading the code, a tester also saw that a run which reads no history never kept the option.

**Cause.** What the user said was kept only in the cache, which is thrown away as if history could give it back.

**Fix.** Each scope has a file `formers`, written twice like its ids, before the command asks its member anything. What a cache of 0.6.0 knows is copied there.

**Test.** `a_used_address_is_swept_to_only_on_purpose_and_then_keeps_its_former`.
