# The last release could not stage this one, and one of its folders did not open

**Found by** a model tester of the operator's tools, before this release was out.

**What happened.** `upgrade stage` of 0.10.0 refused this build, as "not later than the one in use". And once a node of 0.10.0 had followed its firm through a stay, this build exited at every start on its folder, so that nothing guarded.

**Cause.** The work on the stay went on as if 0.10.0 were still to come. So it kept that version and that protocol's number, and changed two records of the log in place: `NextLife` lost a flag, and `Staying` got a new layout.

**The fix.** This build is 0.11.0, with protocol 8. Both records begin as they did in 0.10.0, and what is new follows. The old flag for a close is the first value of the byte that now says which kind of close stands.

| Way | Verdict |
|---|---|
| New kinds of record beside the old ones | Every match on a record would need both for good, and a segment's opening has these facts too. |
| Decode by the folder's format | A folder has segments of both formats after its upgrade. |
| **Layouts that only grow** | Chosen. It costs one byte in a record that is written once a stay. |

**Tests.** `what_release_0_10_logged_of_a_stay_is_read` has the old bytes. All tests of upgrades now also run on data that 0.10.0 wrote, a moved wallet's too. The tests in `staging/released` stage this build from a real 0.10.0, if `OLD_BINARY` names one.
