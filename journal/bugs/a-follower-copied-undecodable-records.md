# A follower copied records that did not decode

Found by a model developer, reading the code.

**How it showed.** Only in unit tests. It takes a mate with bad memory, or one whose log has such a record under a right checksum.

**Cause.** The log keeps amendments, closers, successions and retirements as plain bytes. A start checks those, but a follower logged its leader's unchecked, in place of its own sound ones, and read them as empty.

**Fix.** A mate's records pass the same check as a start's. An entry or an image that fails is refused, as for a number out of bounds. A leader leaves such a record out of its images, or no follower could ever join it.

**A second site.** A leader with no amendment clears its followers' with an empty record. A follower that had one stored those empty bytes, so each later start took its log for damaged. An empty record now means none.

**Cost.** None.

**Tests.** `a_record_that_does_not_decode_is_neither_taken_from_a_mate_nor_passed_on`, with a mutant, and `an_image_that_clears_an_uncommitted_approval_leaves_no_damage`, which was not run without its fix.
