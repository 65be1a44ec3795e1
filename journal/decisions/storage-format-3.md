# Storage format 3

**Found by** a model, while starting release 0.6.0 on folders that newer code had written.

**How it showed.** The log had gained kinds of record and frame, and the identity file still said format 2. In the five folders tried,
0.6.0 refused to start and changed no file, but only because the newest segment's opening had facts that it could not decode.
No damage was seen. The refusal rested on what the log happened to hold.

**Fix.** The format is 3, and a node writes that to `identity` before any record. Older releases check that file first.

**Cost.** There is no way back from the first start on. A watchtower's vault keeps its format.

**Test.** `a_folder_that_this_build_has_opened_is_closed_to_earlier_releases`, in the store's tests.
