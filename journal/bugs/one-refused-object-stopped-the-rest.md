# One refused object stopped a store's checks, uploads or restore

**Found by** a model tester, on real processes. With one volume in a cold class, a part that the store had lost was never noticed. With one new part that gave errors, no later one was uploaded. With one recent part refused, a new disk got none of the older ones.

**Cause.** Each task returned at its first error, and began with the same object at its next try.

**Fix.** While the marker still reads, an error belongs to its object. The comparison and the check of all history go on with the other volumes, and report the error at the end. An upload that fails waits until the later ones are done. A restore leaves the object out until its next listing, and counts nothing as gone or lost meanwhile.

**Cost.** One more read of the marker after each error. If a volume is refused, a new disk is filled in from parts, which is slower.

**Left.** Nothing is erased while a volume cannot be read. A new part that the store refuses to give is not written again.

**Test.** `a_volume_that_cannot_be_read_hides_no_loss_of_a_later_part`, `a_new_part_that_cannot_be_read_holds_up_no_later_upload` and `a_part_that_cannot_be_read_holds_up_no_restore_of_older_ones`.
