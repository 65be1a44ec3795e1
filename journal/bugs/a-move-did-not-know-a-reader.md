# A move did not know of a reader, and left its income behind

**Found by** a model tester, on real processes. A program read `/v1/incoming` under 0.8.0, and had not seen a payment of 250 when the head settled. The move went through, and the 250 came back as a `sweep`.

**Cause.** The check took "no reader is noted as behind" for "no reader is behind". A partner's journal, a lost one, a backup and an archive all passed in the same way.

**Fix.** The journals that are given must show that they know all readers. One was the wallet's first in the head, one has seen the settlement, and every journal that any of them has heard of is among them. A journal's id comes from its folder's inode and birth time, so a restored backup is another journal that knows of its original. Partners note each other's ids. A journal with no id at its start has been served by an older release. Otherwise only `--credited` goes on.

**Nearby.** A webhook posts only the coin at the account's own address, unless it is told more. Nothing missed the rest at a move. Now an account that has a webhook or a reader needs one for each balance. A model tester also found, on real processes, that a token of the firm's file passed for a customer's if it had only sub-accounts. Only an issued token does now.

**Options.** Refusing every account that has money and no known reader needs no ids. But each wallet that only pays would then need `--credited`, and operators would give it by habit. It would also miss a second reader. Having each journal enter itself in the book would be whole, but a standby writes no links, and nobody does after a settlement.

**A second fix.** That left out a second wallet that is no partner, and a journal whose disk is rolled back. Now the book notes each reader and a webhook, under [the rules](../decisions/what-a-move-may-believe.md), and the given journals must have had them all. We had dismissed the book because standbys and settled heads take no links. But the journals' ids already cover standbys, so the two checks together leave only a reader that first asks after the head has stopped saving, at a journal that is not given. That looks like no reader at all.

It costs a link for each new reader, whose first request waits up to 1 s for it. A head that is not saving gets no such link, as a read must never start a stall.

**A third fix.** That last reader cannot be known. A copy that is made after the settlement leaves no trace, so the move gets the same bytes with it and without. So the list is turned round: the new journal keeps who *has* finished, and any other reader that starts at the beginning gets 410 `pruned` with a `resume_from`. A receiver gets a `gap`. The old head still has the income, so the reader loses nothing. The move's checks stay, as they warn earlier.

Refusing pages at a copy that the book lacks would leave a reader that only got errors. Checking old cursors would miss one that drops its cursor, as the runbook says. Showing the balance as `received` would credit it twice.

It costs a new token one error at the start of each feed. Eleven tests read the next head with a token that had never read the first, and now name their place. The test of the known issue demanded that the move be refused, which no move can tell from the case that must pass. Its successor demands the error at two copies, and that the old head still yields the income.

**Two more routes.** Both were shown on real processes.

- The book had one fact for all webhooks, and the furthest place stood for all. Now each receiver has its own fact, by URL and secret, and only a partner or a copy with the same receivers stands for another. A model developer found this by reading.
- A model tester found that a head which ended before the reader had asked there counted as having none. A reader that finished the head before now counts.

**Cost.** Every move from a head in which 0.8.0 served the wallet needs `--credited`, unless 0.8.0 had begun that move.

**Tests.** `tests/processes/wallet/unread_income.rs`, and the unit tests in `readers/copies.rs`.
