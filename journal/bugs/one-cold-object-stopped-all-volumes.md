# One unreadable object stopped all volumes

**Found by** a model, reading the code. If the store refused a part at the edge of the next volume, or a piece of one that was due for merging, no later volume was made, and the index grew on the disk.

**Cause.** There were two. The node tried each call for ever, so that an outage would not undo a long merge. And had it given up, the next step would have chosen the same object again.

**Fix.** A read fails after eleven refusals in a row between which the store's marker could be read. An outage is still waited out. The part or volume is then put off until nothing else is left to make. A part whose catalog cannot be read keeps its table on the disk.

The test on real nodes then found a third site, which reading had missed. A part is read back once more before it leaves the disk, and a cold one stopped all later uploads. It is now put off too. New parts still go up in order, so that the store has no gap.

Writes are still tried for ever. A store that takes none can be given no volume, and giving up would only lose the merge.

**Cost.** Up to a volume's worth of index stays on the disk beside such a part. A merge that meets a cold piece starts again at each try, and holds up other volumes for the 15 s of its refusals. The trouble at uploading comes and goes in the log as other parts succeed.

**Tests.** `an_object_that_cannot_be_read_holds_up_no_later_volume` in the store, and `a_part_that_cannot_be_read_holds_up_no_later_volume` on real nodes.
