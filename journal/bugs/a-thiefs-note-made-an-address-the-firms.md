# A thief's note made an address the firm's

**Found by** a model tester, on real processes.

**How it showed.** Two links with no money made the webhook credit 5,000,000 that had gone to the thief's address. The same note made the thief's own withdrawal read as the firm's, saved and final.

**Cause.** The engine took an heir from any adoption, and matched a withdrawal with no payee against that address's owner.

**Fix.** Only listed heirs map addresses. Others are named in the status, the log and `left_out`. A stored heir counts for a feed's end only if it is the listed one, so a thief cannot cut a later former address's feed short either.

**Options and wrong guesses.** Reading every id from an unlisted address as `stopped` until its order came would have changed true answers for firms that had dropped `former`. Reading it `saved` in a look and `stopped` for another order would change a final status. So only the one ambiguous case is `stopped`: a withdrawal to that address's own owner. Any other payment reads as it would with no note, except that an exact resend is no conflict.

**Cost.** A new journal needs `former` in the file to have that address in its feed.

**Test.** `crates/sim/src/wallets/tests/notes.rs`, and `a_thiefs_notes_put_no_address_into_the_feed`.
