# A stranger gave a deposit an id in a rollback

**Found by** a model tester, on real processes, after [the first fix](a-stranger-swapped-a-deposits-id.md).

**How it showed.** The fork had a copy of a deposit with the witness of the id `feb`.

- If the deposit had change and no id, the first `deposit --id feb` then succeeded and deposited nothing.
- If it had no change, the same happened. Also, `deposit --id jan` said "nothing was deposited" of money that was credited, and its rerun with the same journal deposited again.

**Cause.** The ledger goes by the last witness, which the payer does not sign, unless the change names a tag. Only a deposit with an id named one. With no change, the command takes a copy with another witness for a like deposit of another run, and discards its journal.

**Fix.** Every deposit that the command drafts has a tag, which is random if there is no id. Its change names that tag.

**Second fix,** for deposits with no change, and those of 0.8.0. Nobody has the payer's signature before the payer offers it. So the ledger keeps the tag that it first saw on a deposit, in its queue or in a block, and no rollback changes that.
The command knows its own deposit by the ledger's list for its tag, and no longer by the block's witness. An old journal replays under the old rule, so no past deposit changes its id.

**Options not taken.** If the command took any copy for its own, two like deposits under different ids would both succeed on one payment. If every deposit had to leave change, nobody could deposit all that they have.
Signed bytes in the deposit would change the format, which 0.8.0's nodes read in their views, and would not help 0.8.0's deposits.

**Cost.** A deposit with change and no id has 20 more bytes and one more witness. The ledger must be upgraded. It keeps about 100 bytes for each of the last 65,536 such offers that no block took, and for each such deposit until it is archived.

**Tests.** `tests/processes/deposit_tags.rs`, all of which failed before their fixes, and `a_deposit_keeps_its_first_tag_in_a_fork_the_queue_and_the_archive`.
