# A move did not know of a reader, and left its income behind

**Found by** a model tester, on real processes. A program read `/v1/incoming` under 0.8.0, and had not seen a payment of 250 when the head settled. The move went through, and the 250 came back as a `sweep`.

**Cause.** The check took "no reader is noted as behind" for "no reader is behind". A partner's journal, a lost one, a backup and an archive all passed in the same way.

**Fix.** The journals that are given must show that they know all readers. One was the wallet's first in the head, one has seen the settlement, and every journal that any of them has heard of is among them. A journal's id comes from its folder's inode and birth time, so a restored backup is another journal that knows of its original. Partners note each other's ids. A journal with no id at its start has been served by an older release. Otherwise only `--credited` goes on.

**Nearby.** A webhook posts only the coin at the account's own address, unless it is told more. Nothing missed the rest at a move. Now an account that has a webhook or a reader needs one for each balance. A model tester also found, on real processes, that a token of the firm's file passed for a customer's if it had only sub-accounts. Only an issued token does now.

**Options.** Refusing every account that has money and no known reader needs no ids. But each wallet that only pays would then need `--credited`, and operators would give it by habit. It would also miss a second reader. Having each journal enter itself in the book would be whole, but a standby writes no links, and nobody does after a settlement.

**A second fix.** That left out a second wallet that is no partner, and a journal whose disk is rolled back. Now the book notes each reader and a webhook, under [the rules](../decisions/what-a-move-may-believe.md), and the given journals must have had them all. We had dismissed the book because standbys and settled heads take no links. But the journals' ids already cover standbys, so the two checks together leave only a reader that first asks after the head has stopped saving, at a journal that is not given. That looks like no reader at all.

It costs a link for each new reader, whose first request waits up to 1 s for it. A head that is not saving gets no such link, as a read must never start a stall.

**Cost.** Every move from a head in which 0.8.0 served the wallet needs `--credited`, unless 0.8.0 had begun that move.

**Tests.** `tests/processes/wallet/unread_income.rs`, and the unit tests in `readers/copies.rs`.
