# One unreadable object stopped the repair of all later ones

**Found by** a model tester, on real processes. With one object giving 403, a later part that the store lost was never uploaded again.

**Cause.** The first suspect stayed first after an error. The check of all history stopped there too, and repairs shared a task with the daily comparison, so a refused deletion also stopped them.

**Fix.** Repairs have their own task. A part that fails while the store's marker reads goes to the back of a second queue, which is tried when no suspect waits. Only rotating the one queue would have put a pause of up to 30 s for each cold object before a real loss. The comparison goes on after a refused deletion, and reports it at its end.

**Cost.** While any object is unreadable, the store gets about three small requests a second.

**Test.** `an_object_that_cannot_be_read_holds_up_no_repair_of_a_later_one` fails on 0.8.0. At first it passed there, as an object for those rounds came back with no repair. It now also waits for the node to find the loss.
