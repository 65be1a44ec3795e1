# Those who stayed could burn a leaver's fuel

**Found by** two model testers, one after an amendment and one after a stay.

**How it showed.** The others raised the dispute fee to all that the leaver's node or watchtower had, and closed the head. That guard paid for their settlement.

**Cause.** A guard settled whatever it followed, at the ledger's fee.

**Fix.** It pays for no dispute and reshapes no fuel under a manifest that its firm has not agreed to. Those that list the firm count, and so do both sides of the amendment by which it joins or leaves. A node knows its firm by its head key or its fuel key. A watchtower knows only that its member signed its best certificate, so it goes on as long as all those signers remain. A former member's `exit` still settles at a fee no higher than the firm last agreed to, as the firm may own money there. Above that it fails, and says why.

We first allowed only manifests that list the firm. The simulator then found that a leaver or a joiner could no longer settle alone, which it demands.

We also meant to keep a watchtower from following a life that lacks its firm. But it cannot tell, and it needs that life's manifest to check the certificate that would tell it. So it still reads every life.

That rule passed its own tests, and the tester's script still failed. A leaver's node took the others' certificates from the ledger, and passed them on to its watchtower. It no longer does.

**Cost.** If a node is lost during a stay that leaves another member out, its watchtower does not settle the new life. It has nothing to contest with then, and any node or `exit` settles. A watchtower that a node of 0.10.0 has given such a certificate still pays, so stop that one.

**Tests.** `leavers.rs`, for a node, a node whose folder does not open, a watchtower and `exit`. `a_leavers_watchtower_keeps_the_last_certificate_that_its_firm_signed` has a real node feed the watchtower.
