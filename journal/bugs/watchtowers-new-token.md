# A watchtower on an empty disk made a new token

**Found by** a model tester, on real processes.

**How it showed.** The node got 401 for good, and the head stayed stalled. The manual said only to start it.

**Cause.** The token was random, and kept only in the data folder.

**Fix.** A missing token is made from the fuel key and the head, and the log says so. A watchtower cannot start without that key, so it outlives the folder.

Only warning would have left the head stalled until someone read the log. **Cost:** deleting the file no longer revokes a token, and a lost disk brings the derived one back if it had been replaced in that folder.
A random token of an earlier release must still be copied once after a lost disk.

**Test.** `a_watchtower_on_an_empty_disk_has_its_token_again`.
