# Read errors that came and went threw a sound log away

**Found by** a model tester, on real processes.

**How it showed.** For 5 s, 15 to 50% of the log's reads gave EIO, while the only peer was on an older backup. Both members stayed `recovering` for good, and the head had to close.

**Cause.** The start's wait ended at the first clean pass. The load read the rounds again, took two failed reads for damage, and dropped them to fetch them from a peer that did not have them. Serving that peer could have done the same.

**Fix.** `PatientDisk` tries each failed read in the data folder again, for 10 s, at any time in a node's life. Once one read has failed for that long, none waits for a minute, as a file may have thousands of bad blocks.

| Other option | Verdict |
|---|---|
| Wait without end, as for the newest segment | One bad block in a checkpoint or an old segment would stall the head until an operator came. That is likelier than lasting errors beside a restored peer. |
| Catch up from segments that were set aside | Only those that history has not copied are kept, so the rounds may have holes. Not built. |

**Cost.** A real bad block holds up one reader for 10 s before it is mended from peers.

**Tests.** `passing_errors`, in `crates/store`. That the node uses this disk was checked with the tester's script.

**Still open.** Errors on an older segment that last longer, while every peer is behind: `rounds_that_long_gave_errors_come_back_if_no_peer_has_them` is expected to fail. The node keeps its best certificate, so the head closes on that.
