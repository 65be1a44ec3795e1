# Marks that did not decode ended a start with a panic

Found by a model tester, reading the code. It takes a record with a sound checksum and wrong bytes, as bad memory could write.

**Cause.** Marks were left out of the check that calls a member's undecodable records damage.

**Fix.** They are in it, and the member goes on as after any loss of that record: its watchtower gives the marks back. A group's check of its mates' records now uses the same code. It costs nothing.

**Tests.** `a_record_that_does_not_decode_is_damage` and `marks_that_do_not_decode_are_taken_from_the_watchtower`.

**No bug.** A group's trailer that does not decode forgets the term, and the same tester feared a double vote. But no start trusts its stored term. Such a node claims no pair, and votes in no term that its mates had reached, as one with an empty disk.
`a_node_whose_trailer_does_not_decode_votes_in_no_term_that_it_may_have_voted_in` shows that.
