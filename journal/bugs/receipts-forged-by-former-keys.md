# Former head keys forged receipts under the newest manifest

**Found by** a model tester, on real processes. A member with the first manifest's keys signed a made-up header of version 1, and added the holds of any true receipt. One `pay` of 250 paid 1,000, and all three libraries believed invented payments. Founders could do it to a joiner.

**Cause.** Holds cover a version 1 header by number alone. [An earlier fix](old-papers-after-an-amendment.md) let the newest members' holds do so, and they then also counted as those members' word for the header. As a version 1 header could follow any other, that reached feeds and records too.

**Fix.** A signature vouches only for what its hash leads to. Holds that match by number still show "saved", but the present members must have signed the certificate or a descent. No chain's version may fall. A settlement covers only its own head.

That alone would bring the earlier bug back, as a true version 1 receipt would verify under no manifest. So once a head has been amended, members link such a receipt to a certificate 64 above it, and need no holds.

Writing the lies down found one more. Python and TypeScript took a member's later manifest that did not follow from their own, and so believed a stay that a rollback had erased.

**Cost.** In an amended head, a receipt for a snapshot of release 0.4.0 or earlier shows up to 64 more of that time's headers whole. One that an earlier release made after a join or a change of keys must be fetched again.

**Left.** Suppose that a stay follows a header of version 1, and undoes a later one of that version. A verifier with the manifest from before the stay would still take that one, on the new life's holds and the left-out firm's. That takes a head that has signed nothing since 0.4.0. Refusing all holds by number would void the receipts that users have stored.

**Test.** `vectors/lies.json`, which Rust, Python and TypeScript all run, with the mutants `holds-vouch-by-number` and `versions-may-fall`. `after_an_amendment_a_version_1_header_gets_a_receipt_that_verifies`.
