# A stored checkpoint that no header names

**Found by** CI under load: `a_store_whose_history_starts_late_gives_the_whole_state` failed with "no header up to the settlement vouches for checkpoint 897". The head had settled on snapshot 899.

**The cause.** A node gave its object store the newest checkpoint at or below the ledger's header. Members agree on a checkpoint some rounds after it is written, so a close can come between the two.
A header proves each owner's total, so `claim` could still use that checkpoint. Nothing proves how an owner's accounts share the total, so `payout --csv` refused it, and needed a data folder or a whole archive. 0.9.0 is the same, and its docs named the condition.

**The fix.** A node keeps the checkpoint that the ledger's final header *names*, and all history after it. It gives the store that one. When old history is to go, it sends the ledger a header that names a later one.

The ledger's view has only the final header's number, but the whole of the newest header. So the node remembers one header that it has seen there until that is final. That can lag by a few blocks, which only keeps history a little longer.

| Other ways | Trouble |
|---|---|
| Read the final header from history | It may have expired, or not read after a restart. The choice would then move forward and back, and could name a checkpoint whose later parts are gone. |
| Add the checkpoint to the ledger's view | It changes the ledger's protocol, for what the node can note by itself. |
| Choose anew only for the upload | With `keep_days`, the next expiry would undo it. |

History may not reach back to the named checkpoint, as on a new disk, or in a folder of 0.9.0. The node therefore keeps the later one too. If the rounds between are lost, the store gets the oldest checkpoint that history follows, from which `claim` can still pay.
A store keeps a checkpoint that 0.9.0 gave it until the next replaces that.

**Tests.** `the_object_store_gets_the_checkpoint_that_the_final_header_names` and the two after it are in the store. The test that found it had been made to wait for the agreement before it closes, and no longer does.
