# A wallet called an honest member a liar at a turn

## How we knew

On a small copy of the clearing day, a model read the wallets' logs for the cause of an amendment's waits. At two of three turns, a wallet logged
"the member has sent something false", and left that member. No order was answered wrongly, and the audit was clean, which is why no test had seen it.

## The cause

The last snapshots of one manifest [may be held by the next one's members](../decisions/amendments.md#how-a-running-member-turns). Such a receipt gives `LaterManifest`.
The wallet then fetched the newest manifest, but cut it back to the edition that had *signed* the certificate. That was the one it had, so the second verdict was the same, and counted as a lie.

It cost a reconnection and a pause of up to 250 ms, in the very second in which the head stalls. The Rust client library already tried each later edition.

## The fix

`HeaderProof::verify_by_later` tries the signers' edition, and then the next. The wallet still takes only the signers' edition to be in force.
Its test is in `crates/format/tests/format/amendments.rs`. It was written with the fix, and the window on real processes is too short for a test there.
