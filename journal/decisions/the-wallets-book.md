# The wallet's book

**The problem.** The head knew nothing of accounts or ids, so the wallet inferred both from history: a sweep at each start, memos, hourly loans to empty
accounts, and rules for former, unlisted, reused and crowded addresses. Sixteen bugs were open, and each earlier fix had added a rule. Most had one shape:
something that a wallet could not see had paid the id, and nothing stopped it from paying again.

**The rule.** An id has ended if it is in the book, and a wallet links an id only behind a chain that it knows whole and that lacks it. A wallet that has
missed anything signs on a tip that is gone. So paying once no longer rests on lists of entries, on feeds, or on who is active. [docs/book.md](../../docs/book.md) has the result.

## Decisions

| Question | Chosen | Turned down, and why |
|---|---|---|
| What to do at a surprise | Drop all that is signed, read the book, sign again | Repairing the chain in place needs a case for each refusal. Dropping is safe because a dropped link that is saved later is just another surprise. The window halves, so little is wasted twice. |
| Which answers count | Only the first transfer's | A refusal further back is usually a consequence. |
| Spare entries | None: a split spends the change of the one before | The old purse kept 32 spare entries so that payments were independent. Links all depend on each other anyway. |
| Knowing the money | A listing on demand, for each address that pays | Following a feed for each address is work that grows with their number. A false listing only gets a transfer refused. |
| `insufficient_funds` | By a listing asked for after the order, at the own member or the richest of all | No header proves that an address has no more. A liar who invents money keeps an order pending, which no promise forbids. |
| `expired` | The link has `valid_from` above the order's last height | On a member's word, a liar could expire any order. |
| Ids created in the future | Wait for a saved header's time, as before | Each note could carry the latest `created_at` so far, and need no wait. But one far date would spoil the book for good, and a gap with no link after it would have no bound. |
| Memos in an old journal | Its endings are copied. Reading goes on from a cursor of 0.7.0, and starts afresh for older ones | A digest cannot be worked out from an old cache, which does not say which address cancelled an id. Such an adoption has none, and costs a later rebuild one full read of the time before version 3. |
| An earmark at an address with no key | The id is linked as `stopped` | Ignoring it can pay twice. Waiting can last for ever. |
| Disowning | A setting that names links | As a note, a thief could disown the firm's own adoption. |
| A note that cannot be decoded | Counts as history that is gone | Ignoring it would let this release pay what a later kind of note has ended. |

One hole was found before any code. A book that its owner had bound elsewhere could be bound to itself again, with its tip unchanged, so a paused wallet's
link became valid again. The head now refuses that `Rekey`.

## What the simulator found

It runs the real engine on the real state, at about 170 seeds a second on each core. The first 300 seeds had 17 failures, some of them faults of the checks.
None of the findings was in the rule itself. All were at its edges: adoption, the next head, and history that goes and comes back.

| Found in the first | What went wrong | Now |
|---|---|---|
| 300 seeds | Disowning named a range of snapshots, which can hold the wallet's own adoption. It paid twice. | It names links. |
| 300 | A next head began from a journal that was older than the book, and so never heard of it. It paid twice. | Unless the old journal saw the settlement, every account counts as having had a book there. |
| 300 | A thief's late memo was told before the true ending had been read. | No new ending is told until all is read. |
| 3,000 | A thief's link in a new book came before the adoption of the old one, and overturned a payment. | The accounts' own books go by snapshot. |
| 10,000 | An empty link was meant to prove that the wallet had missed nothing. Another wallet had signed the very same bytes earlier, so it was "saved" at once, and a command called a paid id unaffordable. | Such links carry a nonce. |
| 20,000 | A liar showed a closed book up to an old record, and the wallet adopted only that much. It paid twice. | No end is believed that lies before a record already seen. |
| 60,000 | History turned up, the wallet dropped its doubt and began to read, and crashed. Nothing sent it back there. It paid twice. | A source is marked unfinished until it is read. |
| 250,000 | An old journal's earmark was dropped after the adoption. When history turned up, its payment went unrecognised, and was paid twice. | Earmarks are kept. |
| 250,000 | A liar hid a sweep away from a first reading. The digest caught that, but the thief's memo had been written down as sound. | An address that was swept away gets no digest. |
| 400,000 | A gap hid the firm's adoption, so a thief's later digest passed for the first. | No digest is believed while any book has a gap. |
| 400,000 | A service stopped between two adoptions, and a command on the book's account took the first for all. | The book's own memos are adopted last. |
| 400,000 | A wallet with a replaced key for one account left it unbound, and paid from the others. A command then gave that account a book of its own. | It pays nothing until it can bind them all. |

Writing the simulator showed one more. A wallet that was paused between reading its records and binding an account could miss a book which that account had
in between. It now waits until a proven record shows each account bound.

**Wrong guesses.** I first marked an unpaid ending as doubtful by the gaps known when it was read. Gaps are often found later, in another source, so all that is
read while catching up is now doubtful until the wallet knows its gaps. I also let a former address's gap be excused by its heir's unspent entries, as the old
engine did. A stale standby's payment fell into that gap, so the excuse is gone.

Thirteen of the 46 mutants are caught by written stories and not by seeds, as nine of them survived 10,000 seeds or more. A mutant's seed is also run without the mutant.
I added that after one real failure had "caught" ten mutants at once.

## What is still assumed

- Wallets that share ids share a book. After a change of book, the first wallet to start lists the old book's account.
- An account that stays unbound, because its member has no room for a record, is given no book of its own.
- A wallet with no old journal lists the former addresses at its first start. The old engine also refused the ids of any address that was swept in, which let strangers block ids.
- No thief has the book's key before the first adoption. One who has could write a digest that fits only a part of the memos. That needs a lying member or lost history as well, and disowning the link mends a new journal.

## Size and cost

The crate has 5,700 lines, where the old one had 5,000. About 1,400 lines of sweeps, audits, loans and lineages went. Reading older releases' memos and journals takes 800,
and the rest is new: adoption, the next head, sub-accounts, whole batches and `valid_until`.

With no signing and no disk, in a test build on a busy machine, the engine's thread took 16 µs for a payment from one account, and 34 µs when each came from
another of a million sub-accounts, or of 100,000 accounts. A purse takes about 2 KiB: 200,000 of them made 450 MB, so it now keeps 110,000. No speed work has been done.

## A second payment that was the simulator's fault

Seed 536,978 paid an id twice. The first guess was a pending id that stayed in its queue because its link was read while the wallet was still adopting. But the trace showed the ending
written to the cache, and then missing from it. The simulator had cut the disk's power, and let time pass for a change of book before it restarted the wallet. So the engine ran on
with rows gone from under it, which no real power cut does. The cut now ends the engine at once.

Seed 671,523 was the engine's fault. While it ended old earmarks, one address sent it back to reading, and it went on to link for the next address. The assertion that a link follows
only a chain that is known whole stopped it. Going back to reading now ends that step.

## Four seeds in which an adopter was trusted too far

Seeds 618,010, 646,260, 717,131 and 745,077 all had lost history and a lying member, so I looked for a lie. The liar had no part in any of them.
The rule that was broken: **a wallet relied on an adoption for something that its writer could not see or do.**

| What went wrong | Now |
|---|---|
| An old journal had an earmark at a former address, and history after it was gone. "May have been spent" was taken for spent once the book adopted the address, though no adopter has that key. The id was paid, and then the old payment was replayed. | Every earmark that no sweep has ended stops its id. |
| A command that lacked history saw no service in its account's memos, and adopted them. History came back. The next command saw the service, and took the adoption for the service's, which adopts all accounts. It called another account's id `head_settled`. In an open head it paid it again. | An adoption says whether a service wrote it. |
| Found by asking where else that rule was used: a wallet that no longer listed a former address ignored an earmark there that the adopter had not seen. | It minds all that its book adopts. |
| The same: an adopter that could not see a sweep from an unlisted address was taken to have answered for it. | An adoption says whether its writer had all history. |

Telling a command's adoption by its missing digest would have needed no new field, but a service that goes on from an old journal leaves none either.
Letting a command adopt nothing behind a gap would make it sweep its account at every run.

## A withdrawal's number on two chains

The engine asked how many withdrawals were paid, and any certificate could answer. A liar with a second signed chain could so have a withdrawal called final that went to another.

| Option | Verdict |
|---|---|
| Compare the entry with the ledger's | Blind once the ledger's certificate has dropped that number, and with no ledger. It stays, for a head that has stopped. |
| Take the count from the proof of the book's record | A proof hides it. |
| Follow the headers from the withdrawal's round | A service would read every certificate while any withdrawal is unpaid. A command does this, as it has only one. |
| Ask for the certificate with the root under which the book was proven | Chosen. It speaks only for withdrawals that were read before, or a rival that shares the book's tip would cover later ones. |

The cost is in a stall, where no record is given. If the ledger's certificate has moved past the last header that the wallet can use, `final` waits until the head saves or settles.
