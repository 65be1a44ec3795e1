# A stranger gave a deposit an id in a rollback

**Found by** a model tester, on real processes, after [the first fix](a-stranger-swapped-a-deposits-id.md).

**How it showed.** The fork had a copy of a deposit with the witness of the id `feb`.

- If the deposit had change and no id, the first `deposit --id feb` then succeeded and deposited nothing.
- If it had no change, the same happened. Also, `deposit --id jan` said "nothing was deposited" of money that was credited, and its rerun with the same journal deposited again.

**Cause.** The ledger goes by the last witness, which the payer does not sign, unless the change names a tag. Only a deposit with an id named one. With no change, the command takes a copy with another witness for a like deposit of another run, and discards its journal.

**Fix.** Every deposit that the command drafts has a tag, which is random if there is no id. Its change names that tag.

**Still open** for a deposit with no change, with or without an id, and for those that 0.8.0 made or prepared.

**Options.** Neither was built. If the command took any copy for its own, two like deposits under different ids would both succeed on one payment: the honest copy of `feb` and the stranger's are the same bytes. If every deposit had to leave change, nobody could deposit all that they have. A full fix needs signed bytes in the deposit itself, which changes the format.

**Cost.** A deposit with change and no id has 20 more bytes, one more witness, and its own tag in the ledger's index.

**Test.** `a_stranger_cannot_give_an_id_to_a_deposit_that_has_none`, which failed before the fix. Expected to fail: `a_swapped_deposit_with_no_change_is_not_called_failed` and `nor_that_of_a_deposit_with_no_change`.
