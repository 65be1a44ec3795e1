# A gap in history was passed over, or put too much in doubt

**Found by** a model tester, on real processes. The list of ids skipped a gap in silence. A later gap turned known endings into `stopped`. A new account voided customers' tokens.

**Cause.** A gap was only a time. All that was read while catching up stayed in doubt for ever. That a head never had memos was kept only in memory.

**Fix.** The cache notes each gap's snapshots, and the book's last link when it had all history. The list stops at a gap with 410 and `resume_from`. The journal keeps the first snapshot that takes links, and only a gap in links voids a token. A journal that is made after snapshot 1 is gone still cannot know that there were no memos.

**Cost.** Two more fields in the cache. A program that reads the list must handle the 410.

**Test.** `a_later_gap_leaves_earlier_endings_alone_and_stops_the_list`.
