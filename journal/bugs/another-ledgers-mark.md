# Another ledger's mark paid an id again

**Found by** two model testers, by reading.

**How it showed.** A thief on the online machine changes a prepared payment's `ledger`, and works its mark out again. `sign` says "once for the id", and the true ledger pays that id a second time.
For a deposit, `sign` showed no id at all, so a file could have any tag.

**Cause.** The mark hashes the ledger's id, which the signer takes from the file. Nothing tied the transfer to that ledger.

**Fix.** A prepared payment's first output names the ledger. `sign` signs no other, and a ledger refuses an offer that names another.
A prepared deposit's file has its id. `sign` works the tag out from that, and shows the id with the address, or else that no id is signed.

**What would not work.** A mark with no ledger in it would free every id that 0.10.0 has paid, and that release would pay a newer id again. A reference has no room for both mark and ledger.
Asking the signer for the ledger's id would break scripts, and a person would copy it from the file.

**Cost.** A prepared payment needs two outputs, so one that would empty a key leaves 1 coin. The offline machine and the ledger need this release, and an unsigned payment of 0.10.0 must be prepared again.

**Tests.** `a_file_with_another_ledgers_mark_does_not_pay_its_id_again` and `a_deposit_is_signed_offline_and_made_once_for_its_id`.
