# A late sweep put payments behind a shop's cursor

**Found by** a model tester, on real processes.

**How it showed.** The wallet was started with the new key before the sweep. The old address was left out of `/v1/incoming`, and the cursor went past its payments. The sweep then brought them into the feed, where the shop never looked again.
Pages named the address in `left_out`, but the Python and TypeScript clients dropped that field.

**Fix.** A cursor that is given while addresses are left out carries a hash of them, and the snapshot from which they were lacking. Once that set has changed it gets 409, with where to read again from. The clients also show `left_out`.

| Weighed | Verdict |
|---|---|
| Only showing `left_out` | A reader that ignores it still skips payments with no error |
| No feed until the sweep | An address that a thief has emptied is never swept |
| Going back by itself | The present address's payments would come twice, to a reader that trusts its cursor |
| Listing a former address's payments at its sweep | A reader that had them under the old key would get them twice |

**Cost.** Such a reader must go back once, and skip the entries that it has had.

**Test.** `a_reader_is_sent_back_for_a_former_address_that_was_swept_late`.

The same tester found that neither client could read the settled header that some receipts need. `Header` and `parseHeader` are now exported, and the tests of the vectors use them.
