# Disowning made an ended id payable

**Found by** the wallets' simulator, seed 51946409. An id that had read `stopped` was paid.

**Cause.** A thief ended the id in a book of its own, and adopted that with the firm's key. A wallet read it and told the caller. Then that history went, and the operator disowned the adoption.
A journal that had never read the ending saw only a gap, which `disowned` lifted.

**Fix.** Two rules met here: disowning lifts a link's gaps, and it never makes an ended id payable. A gap that hides an ending looks like one that hides none, so only one can hold, and we kept the second.
History that is gone from a head that the wallet can read is now a gap, whoever has adopted it. That replaces the special case for former addresses.
`disowned` still lifts the doubt of an unknown note, or of a head that the wallet cannot read.

**Cost.** After such an adoption, a wallet that lacks that history needs a `created_at` on orders. A thief could already cause that, by calling an address former.

**A second site.** A wallet with no archive of the last head paid an id that had ended only in a thief's book there, once the adoption was disowned. It now tells that head from a made-up one by the firm's own sources in it, and keeps the gap.
At first any source that counted was such a sign. Then one link that nobody had disowned made a thief's head look real, and one seed in 400 was refused for no reason.
The test is `nor_is_one_that_ended_in_a_thiefs_book_in_the_last_head_at_a_wallet_with_no_archive`.

**Test.** `an_id_that_ended_in_a_thiefs_book_is_not_paid_once_that_is_gone_and_disowned`, which fails without the rule.
