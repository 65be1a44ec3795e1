# One lost part hid all older ones

**Found by** earlier work on history, and shown by a model tester on a new disk whose store lacked one object. The same tester saw a loss of the oldest objects leave the status at a restart.

**Cause.** Parts were taken only down the chain of headers, and only the newest hole was ever worked on. The list of lost parts was in memory.

**Fix.** Once every other source lacks a gap, the older parts of the member's own store are taken up to their last certificate. That waits for the
peers, as a chain from above is the better proof: a certificate alone does not show that no rival was saved instead. Nothing counts as gone until the store has given all that it has.
Holes below a gap take turns at the peers. A lost object leaves an empty `.lost` file, and a gap with older history below it is named from the files alone.

Peers' parts are not taken on certificates alone, as a member that once lost its disk may have signed two versions of a round.

**Tests.** `history::gaps` in `tests/processes`, and `ends::a_hole_that_nobody_can_fill_does_not_keep_an_older_one_open` in `crates/store`.
