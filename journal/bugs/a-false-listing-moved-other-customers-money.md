# A false listing moved other customers' money

**Found by** a model tester, on real processes.

**How it showed.** A member listed two other addresses' entries as sub-account 7's. Its customer had 5, and was paid 1,400,000.

**Cause.** One key signs for all sub-accounts, and the split before a payment was a plain transfer, which names no address.

**Fix.** Splits and merges are links with an empty note, so the head refuses an entry from elsewhere. A link with no note that takes money now raises the alert for another writer.

**Options and wrong guesses.** Passing over a member at any refusal was too simple. A liar in use could refuse an honest member's list, and then fail the order by its own poorer one. So only a member that refuses its own list is passed over, and for a deciding list only after three refusals. If it refuses another's list, the wallet moves to the next member. Left open: a liar that answers listings and never takes transfers can keep an unaffordable order waiting.

The simulator missed that the shell took a member for behind if the book's end was in the snapshot of the last link read. A split and its withdrawal now share a snapshot, so six process tests hung until that was mended.

**Cost.** A split takes 127 entries, not 128, and books have more links. An account with no room for its record cannot sweep old earmarks, so its wallet waits for a member that has room.

**Test.** `crates/sim/src/wallets/tests/listings.rs`, and the seeds' liar, who now lists a sibling's entries.
