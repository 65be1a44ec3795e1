# A faster wallet

## The problem

The wallet had been rebuilt on its book with no thought for speed. The aims were 60,000 payments a second from one account or from 100,000, a p99 at 5,000 a second within 5 ms of the node's own,
a journal rebuilt at 200,000 ids a second, 10,000 swaps a second, and 20,000 posts a second to a receiver that takes 10 ms. Two small example programs were all that measured it.

## The benchmark

A workload can now have wallets beside its plain transfers. A driver of its own would have been simpler. But this way every fault applies, and one run gives the node's wait and the wallet's under the same conditions.
The audit of the head knows transfers only by id, so the wallets' part reads whole rounds, and hands it what they moved between members.

Its first overloaded runs reported wrong balances. The wallet was still paying its backlog after the last round that the audit had read. Payers with open orders are now left out of that sample.

## The roofline

A payment needs a signature and some JSON, which took 25 to 30 µs together and spread over any number of cores. One from a sub-account needs two transfers, as a split must hide the change.
The links form one chain, so one thread has to make them. Its hashes take 0.9 µs, and some dozen misses of the processor's cache 2 to 3 µs, which allows about 300,000 a second.
The aims leave it 16 µs for a payment and 5 µs for an id that it reads back. No wait can be less than the node's, one sync of the order, and one request for the proof.

## Figures

These are from a quiet 32-core EPYC with no AVX-512, in the `quick` profile, with 4 members and two wallets. Each is three runs, in turn with the commit before this work.
They are the three `workloads/wallet*.toml`, with phases cut to 4 to 6 s.

| | Before | After | Aim |
|---|---|---|---|
| One account, offered 58,300/s: saved a second | 33,800, 33,800, 33,100 | 57,100, 56,700, 57,600 | 60,000 |
| Its p99 in ms | 3,963, 4,082, 4,276 | 144, 187, 160 | |
| 100,000 sub-accounts, offered 61,600/s | 27,300, 26,900, 27,200 | 50,900, 46,100, 46,900 | 60,000: **missed** |
| p99 at 5,000/s, in ms | 22, 114, 55 | 45, 24, 28 | The node's 10, and 5 more: **missed** |
| Memory with a million sub-accounts, in MiB | 798, 791, 786 | 716, 717, 724 | 1,024 |
| Ids rebuilt a second | 70,000, 61,000, 56,000 | 179,000, 160,000, 183,000 | 200,000: **missed** |
| Swaps, offered 9,940/s | 7,300, 7,300, 6,800 | 9,805, 9,735, 9,735 | 10,000 |
| Their p99 in ms | 1,421, 1,538, 1,826 | 149, 134, 120 | 3 times a payment's 30, 25, 21: **missed** |
| Posts, offered 20,100/s | 159, 157, 159 | 19,789, 19,776, 19,867 | 20,000 |

Where the saved rate is just under the offered one, the wallet kept up, and the rest was on its way when the phase ended. The old figure for sub-accounts is mostly the backlog of the phase before.
The old 159 posts are two wallets' together.

## What each change gained

These come from profiles of single runs on a busy Zen 5, as shares of the engine's thread. Builds were too slow to time each change alone.

| Step | Change | Gain |
|---|---|---|
| 1 | Two threads write the cache and the orders behind the engine, in the same order as before. Signing overlaps from one batch to the next. | The engine no longer waits for a sync. It became the limit, at 22 µs a payment. |
| 1 | One request lists 250 sub-accounts. | A token may have 32 listings behind the read barrier, which by arithmetic allowed some 6,000 cold payers a second. |
| 1 | A feed's page ends once it is full. A busy feed or book reads on with no list from the member. | Swaps keep up. The old reader walked its whole backlog for each page. |
| 1 | A post holds up to 1,000 payments. | All of the webhook's gain. |
| 2 | A Bloom filter of 32 MiB stands before the store. | About a quarter: two look-ups for each new id. |
| 2 | A quicker hash for maps, and boxes for pending ids and purses. | About a tenth. Step 2 gave 14 µs, and 24 µs from sub-accounts. |
| 2 | The next page of a book is fetched ahead. | With the filter, rebuilding went from 68,000 to 130,000. |
| 2 | The file of orders grows ahead of its commits. | Not measured alone. With step 2 the p99 at 5,000/s was 17.5 ms against the node's 12.2, and before it 28 against 16. |
| 3 | The filter has huge pages. | From 8% to about 2%. |
| 3 | A purse keeps what is on its way in a queue, and not in a map of counts. | 8%. |
| 3 | Callers hash their ids, and the cache's thread keeps who waits. | 8%. Step 3 gave 8.5 µs, and about 16 µs from sub-accounts. |
| 3 | A page of a book has at most some 12,000 links. | From 130,000 to 166,000. |
| 4 | The rounds of a page are decoded on several threads. | Not measured alone. |
| 5 | A reader that waits gets what is at hand, with no barrier, and a page is twice as long. | It came after the figures above, and aims at the p99 of swaps. |

## Turned down

- **Telling an ending before the cache has it.** The seal would show the gap after a crash, so it is safe. But every crash would then leave a wallet that calls nothing pending until it has caught up.
- **Sending a link before its order is synced.** That saves one sync of the wait, and pays nothing twice. It breaks the promise that nothing unrecorded is sent.
- **Writing large batches past the store's log.** A start replays that log, and an old row from it could then hide a newer one from a look-up.
- **Batches for every webhook.** An old receiver answers 2xx to a `type` that it does not know. Posts side by side would need no new form, and lose their order.
- **Zeros as the padding of the file of orders.** A commit that damage had zeroed would then pass for room.

## Wrong guesses

- I expected signatures or the store's writes to be the limit. It was one thread waiting for memory, and overload made that worse, as the backlog fell out of the processor's cache.
- I sized a book's pages by its last few rounds. Where the rate had risen thirtyfold, one page kept the engine idle for a second and busy for the next.
- With two workers, the store's first spins for as long as the second compacts. It now has four.
- A wallet that was restarted before its file of orders had doubled never shortened that file. A trial of kills under load showed it growing, and lost no order.

## Commands, Python and TypeScript

`scripts/client_trial.py` now also opens, pays and credits 10,000 customers, each with an address of its own. These are single runs on four busy cores, before and after.

| | Before | After | Cause |
|---|---|---|---|
| Python: sub-accounts opened, and paid, a second | 6,200, 4,200 | 134,000, 10,900 | It parsed each address in a wallet's replies, for 160 µs. It now does so when asked for its parts. |
| TypeScript: paid, and credited, a second | 8,700, 18,100 | 18,300, 43,200 | Every reply went through an exact parser. Now only one with a number of 16 digits does. |
| `pay --id`, in ms | 127 | 43 | It slept 100 ms while its engine caught up. |

## Leaving a group's leader

A group replaces a paused leader in 0.3 s, but a wallet at that node waited 2 s for its status. While it then connected to the next, it began its questions at the first node again, and waited once more.

A shorter time-out would also leave a node that is merely far away or busy, and each move sends all open transfers again. So after 0.6 s with no sign of saving, the wallet asks the group's other nodes, and leaves only for one that is saving.
Its questions now begin at the node that it is trying.

Two groups and a wallet carried 100 orders a second, on four cores of a saturated machine, where the median wait was 140 to 380 ms. Both builds ran at once, and each run had four faults of 7 s. A fault need not hit the node in use.

| Longest wait for each fault, in ms | Before | After |
|---|---|---|
| The leader is paused | 768, 3,250, 3,455, 2,843 | 899, 778, 1,623, 1,033 |
| It is cut off | 2,869, 2,732, 3,514, 2,658 | 1,598, 857, **3,334**, 857 |

We did not find the cause of the bold figure. In two later runs, with a median of 18 to 39 ms, none of eight faults cost over 792 ms.
The old build's two runs beside those are of no use, as the whole head stopped in both while 3,000 other processes started on the machine.

## What is left

1. The wait at 5,000 a second. The median is 5 ms over the node's, from the order's sync, two requests for the proof, and seven changes of thread. The cause of the p99 is not known. The cache's sync in each second is the first suspect.
2. Sub-accounts. A purse is four allocations, and is looked up about twenty times for a payment. At 16,384 transfers ahead, a round trip of over 130 ms also caps the rate.
3. Rebuilding reads every round that has one of the book's links, with others' transfers, because only the round proves a link's snapshot. A proof of a run of ids in a round would mend that.
4. The filter is full at about 100 million ids, and the store is then asked as before. A start still reads every row. No book of over a million ids has been timed.
5. A wallet that reaches a group under one name knows no mates, and still waits a silent node out.
