# Spoilt copies of a close kept its author's contest out

**Found by** a model tester, reading the code, and shown on real processes.

**How it showed.** A rollback erased a member's `Close`. Its peer repeated that on 800 connections with the second witness spoilt, beside 150 false closes of its own.
The member's contest missed a whole window of empty blocks.

**Cause.** A dispute took its payer's turn on one true signature. Witnesses are no part of the id, so anyone could make copies that passed for the victim's.
Each waited for the turn, and then behind every other key, while blocks went on.

**Fix** (`ledger-net/src/admission`).

- All witnesses are checked before a dispute takes a turn. Those with more than two have a thread of their own, so they cannot make the first queue sixty times as slow.
- A dispute is screened again when its turn comes. Once one true copy is in, the others give the turn back without queueing.
- What needs no signature to be refused waits for nothing.
- A block waits for unchecked disputes for half a block time at most. Before, false ones could hold it until every lease had lapsed.

Never letting a block pass an earlier dispute is safer for contests, but lets anyone stall all heads for nothing.

**Cost.** Under a flood that takes over half a block time to check, a true dispute can miss a block. It keeps its place for the next.

**Tests.** `a_copy_with_any_witness_spoilt_never_takes_its_payers_turn`, and `unchecked_disputes_hold_up_neither_a_block_for_long_nor_a_refusal_that_needs_no_check`.
