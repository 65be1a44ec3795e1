# A store's archive ended before the final snapshot

**Found by** a model tester, on real processes. It came with [final-state-from-late-history.md](final-state-from-late-history.md).

**How it showed.** A node came back on a slow, empty disk after an ordinary close. Its store got every round, but a statement from that folder closed one snapshot short, with no error, and `claim` failed.

**Cause.** The final round was filled in from a peer, which keeps only some certificates. Its part ended at the final snapshot, so it passed for finished. But an archive ends at its last certificate.

**Fix.** After a settlement, a last part whose final round has no certificate is written anew with the one that the ledger settled on. The first version may be in the store by then,
so of last files with the same rounds, an archive reads one that ends with a certificate.

| Option | Verdict |
|---|---|
| Add the certificate while filling in | Such a part also comes from the store, from mending, and from a log that was dropped. |
| Have the peer keep it | A peer may lie, or not know of the settlement yet. |

**Tests.** `a_final_round_that_was_filled_in_with_no_certificate_is_stored_with_one`, and `of_last_files_with_the_same_rounds_the_one_that_ends_with_a_certificate_counts`.
