# A `pending` child outlived its maker

**The problem.** A logged transfer is never refused, and an entry's id does not name its maker. So a `pending` child waited until it expired if its maker could no longer be saved, and its own
member had not seen that. There are two ways there. The maker was in a peer's lane, in a round that was replaced after a loss of data. Or it was in the member's own lane, was skipped and refused
just before a stall, and then lost to a rival or expired with no resend.

| Option | Verdict |
|---|---|
| Members tell each other what they reject | It misses a maker that nobody sends again, and a peer's word is no proof. |
| Admit a child only once its maker's round is certified | It needs each entry's and each tip's round on the hot path, and misses the maker in the member's own lane. |
| Log the makers, and offer them again with the child | Unsafe. A maker's own member may have refused it, and it would then be paid. |
| **Log the makers, and only watch them** | Chosen. It costs nothing outside a stall. |

**The rule.** Before a chunk is logged, so is every maker that it rests on and that is neither certified nor logged, along chains of any length. While any logged transfer is set aside, history is asked about
those too. One that is rejected takes its descendants with it, as before. One that is saved, or on which nothing rests any more, leaves the log.

A watched maker is kept in the usual `Pending` record, with a suffix after its bytes. So groups copy it, and nothing that reads the log can decode it as a transfer by mistake.

**A log of 0.7.0** has only the child. Its makers are then in the rounds that the old release left open, so the new one logs them as soon as it has loaded those rounds (mutant `watch-no-earlier-makers`).
If 0.7.0 had already dropped or skipped the maker, the new release is not told which transfer that was. The child then waits until it expires or the head settles, and is never paid wrongly.

**What still waits, rightly.** A child whose maker could yet be saved stays `pending`, as anybody may send that maker again.

**Tests.** The two that were expected to fail put a child into a log by hand, for a maker that the member had never seen. No rule can pass that, and no member can get there. They now make two members lose a round that
the third never had, in `pending/undone_makers.rs`, demand the same answer, and fail with the rule taken out. A third sends the maker again, and checks that it was never offered before.
A refused maker in the member's own lane has only a unit test. None of 400 timings of a pause in the simulator fell between its round and its child's.
