# Lone orders, and feeds that are behind

## The problem

Firms pay through the wallet, and most orders come one by one. In 0.9.0 their p99 was 3 to 9 times a bare transfer's, and each cost the wallet 0.5 to 1.4 ms of CPU. A model tester found three causes:
[a pause](the-books-bell.md), proofs that downloaded whole rounds behind the wallet's own reads of history, and a feed that waited for the read barrier on each page.

The aims were a p99 within 5 ms of a bare transfer's at 1,000 and 5,000 orders a second, a third of the CPU, a p99 at most twice as long while customers read statements, and a feed that makes up 60 s in 15 with members 150 ms apart.

## The roofline

No order can wait less than a bare transfer and one sync, which is about 1 ms more. With warm caches and no AVX-512, it needs two signatures of 32 µs, a share of four checks, some 25 µs of HTTP and 10 in the engine: about 150 µs at 1,000 a second.
But at such a rate every step wakes a sleeping thread, whose caches are cold. We counted 13 wake-ups for each order after the proofs were mended, and the same code took several times its warm time. So the count of steps matters more than their work.

## Figures

They are from a quiet 32-core Zen 3 with no AVX-512, in the `quick` profile, with `workloads/wallet-lone-orders.toml` cut to phases of 9 to 11 s. The CPU is that of both wallets. Each number is one run, and each row includes those above it.

| Orders' p99 / bare p99, in ms; CPU in µs | 1,000 a second | 5,000 a second |
|---|---|---|
| 0.9.0's wallet | 19 / 6.9, 31 / 6.2; 1,437, 1,317 | 105 / 11.4, 75 / 8.3; 504, 482 |
| The bell, proofs with answers, one pass, orders beside the cache | 8.6 / 5.8, 8.6 / 5.6; 898, 880 | 18 / 7.8, 69 / 8.1; 408, 405 |
| A new store and engine, and four threads for HTTP in place of eight | 6.7 / 4.7; 750 | 57 / 7.1; 388 |
| Orders taken once in 2 ms | 8.4 / 4.8; 599 | 111 / 9.3; 289 |
| One wake-up for a caller, one layer of checks, and a table of files that is grown early | 10.9 / 7.2, 10.2 / 7.0; 604, 607 | 23 / 14.2, 16 / 8.8; 269, 259 |
| **The same, once in 1 ms** | 13.6 / 10.2, 14.5 / 10.9, 10.1 / 7.4; 717, 718, 695 | 19.9 / 12.4, 17.3 / 11.6, 13.9 / 8.9; 308, 310, 284 |

The changes within a row were not timed apart. The last two rows are from a noisier hour, and leave out one run in which the host withheld a core.

## Proofs

| Option | Verdict |
|---|---|
| A receipt for the first and last link of each snapshot | Two requests and four signatures of each member for a round, through the member's step and its readers' threads. |
| Only the newest link's receipt | It leaves the other links' snapshots on a member's word. |
| A Merkle path for each answer, on the stream | The server knows tags and not ids, and would hash the whole round for each wallet. |
| **The round's ids and the holds, on the stream** | The server only copies from memory. The wallet checks one signature of each member. |

The chosen one costs 32 bytes for each transfer of a round that has one of the wallet's links, where the round took about 400. That still grows with the head's traffic: a busy wallet gets 10 MB/s at 300,000 transfers a second. Paths would end that.

It leaves out the certificate, as holds by all members already say what `saved` means. A proof that fails is not called a lie, since a true one fails around an amendment. The old way then decides, and it also serves members of 0.9.0 and the answers to old resends.
The wallets' simulator forges four kinds with real signatures, and each has a mutant.

With `workloads/wallet-statements.toml` on the same machine, the p99 was 15.7 ms alone and 16.5 ms while eight customers read. 0.9.0's wallet had 36 and 35 ms, as its member had idle cores there.
The tester's 55-fold median needs a member with none. On five crowded cores, the new wallet had 231 and 234 ms, beside bare transfers at 219 and 203.

## One pass, and two writers

An order used to ask the engine whether its id was new, for the rate limit, and then went in again. It now carries its allowance. Its transfer no longer waits for the cache's thread, and an ending waits for no sync.
That allows a new state after a crash: the file of orders is ahead of the cache. The cache is then as it was a moment earlier, and nobody has been told more.

## Taking orders together

Each time that the engine takes orders costs a sync, a split, a proof and about ten wake-ups. So it takes them at most once in a millisecond. An order after a lull waits for nothing.

| One run each | Median and p99 at 1,000 a second, ms | CPU at 1,000 and 5,000, µs |
|---|---|---|
| No gap | 4.9, 6.7 | 750, 388 |
| 2 ms | 6.2, 8.4 | 599, 289 |
| 3 ms | 6.8, 9.4 | 498, 241 |
| 2 ms, two threads for HTTP | 6.0, 8.2 | 540, 241 |
| 2 ms, one thread | 6.0, 8.2 | 482, 205 |
| No gap, one thread | 5.0, 7.2 | 633, 285 |

We first chose 2 ms, and then 1: it costs 15% more CPU, but at 5,000 a second it takes 1.5 ms off the median and 2 off the p99, and the wait is what firms feel.
Fewer threads save the runtime's idle wake-ups, but one thread is two thirds busy at 5,000 a second there. It would halve the most lone orders that a wallet takes, and statements would hold them up. So it keeps four.

## A stall when load rises

At 5,000 a second, the whole p99 was the first second after the step from 1,000. Our guesses were the store's flush, and a renewal of the file of orders. It was Linux.
More callers need more connections, and each doubling of a process's table of open files waits until all its threads have let go of the old one. A loop of `dup` showed 21 and 36 ms for that. Meanwhile more requests pile up, and need the next doubling.
It hit the driver as well as the wallet. The program now grows that table before it starts any thread, which costs two system calls and 64 KB.

## Feeds

A page now reads what is proven saved, and asks for the barrier only if it still has room. The same holds for a member's own feed, and for the wallet's list of ended ids. That list had been most of an audit's statements between distant members, which fell from 188 s to 35 on one busy machine.
A page is proven by its last snapshot's receipt, where it took a transfer's receipt and a record from behind the barrier.

The first run of `workloads/wallet-late-feed.toml` said `caught_up` after 20.8 s, just after its traffic had stopped. The wallet made more than a page of movements during each barrier, so no page could reach the end. The last page may now be sixteen times as long.
It may also span 256 rounds, as one such barrier spans about 60.

That gave 21 s three more times. Timing each page showed two things. Four fifths of the time went into fetching and checking, 64 rounds at a time and one after another: the reader made up 3.2 s in each second. With three fetches ahead that is about 9.
And this wallet gets 5,600 items a second, so more than the API's 1,000 come in during each barrier. Its feed can then say `caught_up` only by luck, however near the end it is. The driver now also counts a payment that is under a second old.

By that rule the workload's reader caught up in 7.5 s, with a clean audit. In another run, a reader that began 64 s behind was told `caught_up` after 11.0 s. Both had everything on five cores of a busy Zen 5 with AVX-512. Before the fetches ran ahead, such a reader was still 8 s behind after 25 s. 0.9.0 was not timed with this file.

A second model found that rule weaker than the aim: it forgives the last of the 60 s. By reading, the wallet cannot be made to say `caught_up` there, as the rounds that its member has signed and not yet saved hold more than a page.
So the driver now checks for itself what that word promises: the reader has every payment whose payer was told `saved` before it asked for its last page.
**No run has met that rule yet.** Its one run had four cores of a machine whose load rose from 19 to over 150. Orders were 20 s late there, and the reader missed its 15 s. That run cannot tell the crowding from the wallet's two threads.

## What is left

- **The p99 is met with little to spare.** In one later run on a calm Zen 3 it was 6.5 ms beside a bare transfer's 4.0, and at 5,000 a second 10.8 beside 6.1. The noisy hour above had 5.0 to 7.5 ms between them.
- **The CPU is 51% and 61% of 0.9.0's,** and the aim was a third. Four fifths of it is on the runtime's threads, where the profile is flat: the kernel's wake-ups are the largest item, and no function of ours has 2%.
  One thread and a gap of 3 ms would come near the aim, at the costs above. Orders on a stream would spare the HTTP request, and that is a new API.
  In that later run it was 662 and 278 µs with four threads, and 583 and 224 with one, where a third of 0.9.0's release build is 377 and 139. The wallet now has two.
  On a crowded Zen 5, going to sleep and waking others took 36% of the samples, HTTP and JSON 26%, the engine 11%, and signatures with the proof 8%. So even with no wake-ups at all, a request for each order would leave it at about the aim.
- A later profile at 1,000 a second, on a busy Intel machine with AVX-512, found nothing more to cut. HTTP with its routes and JSON took 36% of the wallet's time, the engine 17%, the proof 10%, the two writers 10%, and signing 8%.
  The aim needs over half of the whole to go, and so a new API.
- [Trades](a-trades-steps.md) have an entry of their own.
