# Listing an owner's offers stalled the head

Found by a model tester, on real processes.

**How it showed.** With 600,000 open offers, a `read` token asked on 64 connections for the offers of an owner who had none. Payments at the other member stood still for 11 of 12 s.

**Cause.** The read walked every offer of the head under the state's lock, and was charged as one page. It had been written for heads that have settled.

**Fix.** The offers' index now also has each maker's owner, so a page visits only what it returns. An amendment's look for a rekeyed account walked all records under the same lock, and has an index too.
Ending a page after so many visits was not taken: an owner with no offers would get hundreds of empty pages.

**Cost.** 16 bytes more in the index for each open offer, and about 80 for each rekeyed account. Nothing that is stored changes.

**Test.** `an_owners_offers_are_found_without_a_walk_through_all`, in `state`.
