# A peer's ignored messages took 1.7 GiB

**Found by** a model tester, with a lying peer that sent parcels of 8 million empty chunks.

**Cause.** Every kind of message could have 64 MiB, and was decoded before any other limit applied.

**Fix.** Each kind has a limit, checked on its tag. A parcel with more chunks than sealed hashes does not decode, which bounds the growth of a long reply to a few times its size.

**Test.** `what_no_honest_member_could_send_is_not_decoded`.
