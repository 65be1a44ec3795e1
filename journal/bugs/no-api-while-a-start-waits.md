# A node that waited for its disk had no API

**Found by** a model tester, reading the code. With a bad sector in the newest log segment, the port was bound and nothing answered, so each caller waited for its own time-out and learnt nothing.

**Cause.** The API is served once the data folder is open.

**Fix.** After 3 s of opening, every request gets `not_ready`, which says what the node waits for, and that `headwater exit` closes from that folder. It goes by time and not by errors, so it also covers a disk that hangs. No supervisor is told that the node is ready.

**Not mended.** The node still does not start until the segment reads or is moved away, as no peer can vouch for those records. A status and an order to close [came later](no-status-while-a-start-waits.md). A group's node could take its mates' log, and does not.

**Cost.** In a start of over 3 s, callers are refused where they waited.

**Test.** `a_node_that_cannot_read_its_newest_segment_says_so_and_goes_on_once_it_can`.
