# A command believed its member's manifest

**Found by** reading the code, and listed as an assumption of 0.6.0. With a new journal and plain addresses, a member could show a made-up head in which an id was unpaid. Transfers name no head, so the payment ran in the true one.

**Fix.** `pay` and `withdraw` with an id, and `pay --csv`, need `--manifest` or a `--from` that names the head. A payee's address does not count, as a payee gains by a second payment.
A journal that knows the head does not count either: it may have learnt a false one.

**Cost.** Scripts that name no head stop with that advice.

**Test.** `an_id_needs_its_head_named`.
