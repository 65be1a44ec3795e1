# Version 1 receipts and a store's archive failed after an amendment

**Found by** a model tester, on real processes. After a join, an honest receipt was false under every manifest. After a close in an amendment, a store's archive never verified.

**Cause.** Such a receipt has the newest holds, and was checked against the oldest members. The store has the announced manifest, which `archive verify` wanted its caller to have too.

**Fix.** A version 1 header takes the holds of any edition. `archive verify` asks only for the manifest of the archive's last snapshot. Storing only the one in force was the other option, but would not mend stores that 0.8.0 has written.

**Cost.** It was thought to have none, but it let former keys [forge receipts](receipts-forged-by-former-keys.md).

**Test.** `after_an_amendment_a_version_1_header_gets_a_receipt_that_verifies`, `an_archive_verifies_without_a_manifest_that_never_came_into_force`.
