# Version 1 receipts and a store's archive failed after an amendment

**Found by** a model tester, on real processes. After a join, an honest receipt was false under every manifest. After a close in an amendment, a store's archive never verified.

**Cause.** Such a receipt has the newest holds, and was checked against the oldest members. The store has the announced manifest, which `archive verify` wanted its caller to have too.

**Fix.** A version 1 header takes the holds of any edition. `archive verify` asks only for the manifest of the archive's last snapshot. Storing only the one in force was the other option, but would not mend stores that 0.8.0 has written.

**Cost.** None.

**Test.** `a_version_1_header_takes_the_holds_of_a_later_manifests_members`, `an_archive_verifies_without_a_manifest_that_never_came_into_force`.
