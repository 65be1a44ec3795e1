# The wallet service on a book

## The problem

The wallet used to deduce its ids, and which addresses shared them, from the head's history. Eleven known issues and a dozen reproductions came from that one choice.
The head now keeps each account's key and book, and the engine has one rule. This entry is about the shell around it: the HTTP API, the journal, the partner and the commands.

## Decisions

**Callers choose sub-accounts' numbers.** The first idea was the usual one: post a customer's name, and get the next free number. But the wallet promises that any backup of its journal is safe.
With a restored journal, or a standby that lags, the next free number is one that a customer already has, and two customers then share an address. Numbers from the caller have no such state.
Opening is then only a guard against typing mistakes, and two wallets' lists join in any order.

**Sub-accounts' tokens are stored, not derived.** A token that is a signature over the number needs no list, but cannot be taken away without one. So each has a hash and the time of its last change, and the later change stands.
That alone let a backup bring a token back, so [the book now records it](../bugs/a-token-came-back.md), and [decides which is newest](../bugs/what-only-a-journal-knew.md). Where the file has lost a commit, all tokens are dropped.

**The webhook has a second place for sub-accounts.** One stream with a switch would be simpler. But whoever turned the switch on late would never be posted the earlier payments, and would not know it.

**Links are read from whole rounds.** A member's page of links proves the chain, but not each link's snapshot, time or withdrawal number, and reports carry those. So the page only names the rounds.
That reads others' transfers in those rounds. It is the obvious thing to speed up, and it needs no change to the engine.

**`wallet init` asks a member.** A journal in a head with no book is either a firm's first, or its next head's, and the second pays old ids again. The two look the same, so the operator must say which.
Refusing only at the start of the service was tried on paper. It would leave a journal that can never start, and a mistake found later.

**The journal remembers each account's address.** An address is made from the first key. An operator who replaces the key file, and nothing else, would otherwise get a new and empty account at the next restart.
A running wallet reads the key file again only while the head has another key. So the file can be replaced before the `Rekey` or after it.

**Partners.** Two paying engines are safe, so nothing in the head tells one to stand by. Each take-over now raises a term past the partner's, and the lower term gives way when they meet.
The old doubling patience, which kept two sweeps from fighting, is gone. At a start, jitter alone left six slots, and both took over in one start of eight. The standby with the lower random
instance now goes first. A model of 2,000 starts, up to five seconds apart, fails without that and passes with it.

**A former address's webhook place is not guessed.** Release 0.7.0 gave a former address that 0.6.0 had forgotten the present address's place, and once skipped nine payments that way.
It now starts from the beginning. Receivers already credit each entry once.

## What stayed

Old cursors hold a place for each former address, and they must go on working. So that code stays, though only a head from before format 3 has sweeps to feed it.
Commands still keep a list of ids for each head and account. No book shows what another has, and a command has no `init` at which to say so.

## Wrong guesses

- I expected the old process tests to need much retelling. Of 109 that were kept or new, 103 passed at the first run, and five of the six failures were mistakes in the tests.
- I took the feed of a wallet with a replaced key to be always right now, and removed its check. That is true after a `Rekey`. But a copy that missed a sweep under 0.7.0 would credit what a thief pays to the old address, so its feed is still refused.
- I wrote the two new small files, of addresses and of archives, as plain JSON. The first run of two partners under faults flipped a bit in one, and that wallet never started again. Both now stand twice with a checksum, like the commands' lists.

## Numbers

Speed was not the aim. These are single runs of the optimised test build, with two members and the wallet on four cores of a loaded machine, so they show only that nothing fell far.

| | 0.7.0 | On the book |
|---|---|---|
| p50 / p99 at 1,000 a second, in ms | 12 / 26 | 20 / 41 |
| The same at 5,000 a second | 53 / 144 | 40 / 101 |
| Three batches of 10,000, one after another | 2.0 s | 1.5 s |


## What a second reader found

Three rival wallets ran under crashes, swapped journals and changes of key, and the record of their replies was checked against the head's history. That found nothing.
Reading the code found the rest, and each was then shown on real processes. All lay where something outside the book decides what the book should adopt.

| Case | What happened | Now | Turned down |
|---|---|---|---|
| An upgrade with a swept address not listed, whether the journal was lost or only knew it as unlisted | 10 of 10 old payments were made again. Release 0.7.0 refused them. | The wallet pays nothing until that address is listed or its sweep disowned. Version 3 has no sweeps, so a stranger can no longer cause that. | Adopting the sender unasked would let a stranger's memo outrank the firm's own. |
| `pay --id` in the next head, before the service's `init` | The command bound the account, so a plain `wallet init` passed, and had adopted nothing. | A command begins a book with a nonce, and `init` reads the first link. | A mark that the service leaves could be anywhere in a long book. |
| A move to an address with a new owner | With no sweep the old address left the feed. Three unread payments were never posted, and the money that was moved is not credited. | It is in the feed until the book names its heir, if it was in use until then. Sub-accounts follow the same rule. | Doing so for every unswept address would credit a thief's payments since an older release. |
| `init --after` with a changed key and no `address` | The next head got a new account, with no sub-accounts. | It is refused, and names the old address. | Keeping the address unasked would hide that the first key is good again in the new head. |
| A customer's token sent an order under another's cancelled id | It was told `cancelled`. | It is refused. | |
