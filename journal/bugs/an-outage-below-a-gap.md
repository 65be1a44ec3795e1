# Below a gap, a store's outage made a saved transfer `history_gone`

**Found by** a model tester, on real processes. It is the case that [stored-part-below-a-gap-called-gone.md](stored-part-below-a-gap-called-gone.md) left.

**How it showed.** The store had lost one object that no peer had. While it then refused requests, a transfer in an older stored part looked up as `history_gone`, and its receipt as `pruned`.

**Cause.** A failed download makes its rounds a hole, so that peers are asked. Below a gap, every hole counted as gone.

**Fix.** A round that a part has is never called gone, wherever that part is. Two more places had the mistake, even with a sound store: a read of the round itself, and an offer to a peer, which could then give the round up.

**Test.** `an_outage_of_the_store_makes_nothing_below_a_gap_gone`.
