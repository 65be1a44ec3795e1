# An address that was used again lost its endings

**Found by** a model tester, on real processes.

**How it showed.** An account went from A to B and back, and later to C with a new journal. Ids that were `cancelled` or `failed` at A were paid, and the feed lacked what had come in there.

**Cause.** A counted as a thief's from its first sweep on. Yet a wallet with no other account wrote its endings there.

**Fix.** A sweep back from a listed address puts it into use until its next sweep away. No ending is written at an address that is not in use.
A thief with two former keys can make such a sweep too. That only ends ids unpaid, as a forged payment can, and past the move to the present address the feed has only money that got there.

Another model tester found two holes in that. A sweep back was noted only if its sender was listed then; now all are, and the list is asked later. And a change of key that was undone and made again lost the feed in between.

That tester also upgraded a journal of 0.6.0, which had read past the sweep back without a note. If such a journal shows one, the feeds of its swept addresses are now read again.
Working the reuse out from the journal alone was dropped: it has only the first sweep to each address, so a thief's time could pass for the owner's. If that history is gone, sweep 1 back.

Refusing to serve from such an address was dropped. It would force the very change of key that loses the endings.

**Cost.** While only swept addresses have money, cancellations and failures stay `pending`. The same tester showed that for a wallet with a second, empty account, and it is a known issue.
Lending that account a unit for each ending would mend it there, and was not built. The feed of an address that is used again with no sweep back still ends at its first sweep.

If another former address is swept to the next key first, see [a late sweep of a reused address](a-reused-address-swept-last.md).

**Tests.** `crates/sim/src/wallets/tests/reuses.rs`.

## A sweep back that is gone

A model developer saw this in the code, and two scripted stories confirm it. A journal reads the sweep from A to B and is stopped. The sweep back expires before it starts again, so it still takes A for a thief's.
After the next change of key it did not believe a cancellation that another wallet wrote there, and paid that id.

**Fix.** A journal with a gap keeps such a verdict apart. When the id is sent, it writes the same verdict at its present address, and pays nothing.

| Option | Verdict |
|---|---|
| Believe it | It may be a thief's, and a partner with no gap would pay an id that this wallet has called cancelled. |
| Refuse the id | Nobody could ever say whose the verdict was, so it would never end. |
| Write it again | Chosen. It is true whoever wrote the first. |
| Do so with no gap too, and write endings at swept addresses | It would end both stops. But any thief could then cancel ids in every wallet, and each such ending would be `pending` again in the next journal. |

**Cost.** Where a journal has a gap, a thief with a former key can have an id that he guesses end unpaid. A look-up finds no such id until it is sent again.

A model tester then undid that change of key too, on real processes, and the id was paid: such verdicts were looked for only at former addresses. Now they are at every listed one.

**Tests.** `a_cancelled_id_is_not_paid_although_the_sweep_back_is_gone` and `a_cancelled_id_is_not_paid_although_its_address_is_the_present_one_again`.

**Still open.** That journal writes no cancellation at A, as one with all of history might not believe it. `a_cancellation_ends_although_the_sweep_back_is_gone` is expected to fail.
It sees just what it would if A had never been swept back, so this is the stop under **Cost** above. There, a later journal cannot tell the owner's verdict at A from a thief's.
To end the id, a wallet must either tell an ending that the next key may pay against, or believe thieves. Staying `pending` breaks neither.
