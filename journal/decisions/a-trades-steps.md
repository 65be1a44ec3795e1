# A trade's steps

## The problem

On the clearing day, two fifths of the orders are trades, and a trade's wait runs from its offer until its taker's order is saved. So the day's p99 is that of trades.
With all data in memory, on 32 Zen 3 cores with no AVX-512, a payment had a median of 74 ms and a p99 of 153, and a trade 166 and 337. The aim for the whole day is 200.

## The roofline

A trade is two saves, one after the other. Everything else that waits for the peers is ours to remove. There were three such waits, each at the read barrier, which takes about as long as a save:
the maker's listing, the taker's feed, and the taker's listing. A wallet of that day has 300,000 pockets and sees most of them only once, so nearly every request had a listing.

To count waits and not work, we ran the day's mix at 500 orders a second, with 4 members in two sites 40 ms apart, and 3 wallets. A save then takes some 90 ms. These are single runs on four cores of a busy Zen 5.

| Each row includes those above | p50, ms | p99, ms | The wallets' CPU for each order, µs |
|---|---|---|---|
| Before | 161 | 430 | 1,004 |
| The feed with no barrier, and captures with no listing | 160 | 337 | 1,472 |
| Listings with no barrier | 96 | 214 | 1,687 |
| One fetch of news in 10 ms | Spoilt | Spoilt | 1,224 |

The day itself ran for 60 s with no faults and all data in memory, on the Zen 3. These are single runs, in which the host withheld 1.2 to 1.7 cores.

| p50 / p99, ms | All orders | Payments | Trades | Of those, the feed | The wallets' cores |
|---|---|---|---|---|---|
| Before | 98 / 311 | 74 / 153 | 166 / 337 | 17 / 131 | 5.5 |
| All of the above | 84 / 216 | 66 / 130 | 130 / 239 | 4 / 29 | 6.3 |
| And two threads for requests in place of four | 69 / 158 | 56 / 91 | 112 / 169 | 5 / 24 | 6.2 |

We had expected the listings to halve a payment's median there too. But on that machine a wallet's threads wait for a core as long as they run, so each hop counts for more than the peers do.
With two threads, a batch of over 8 KiB is now read on another, where that took 64. While eight customers read statements, the p99 of lone orders then went from 14 to 18 ms.

## Listings

The head checks every entry that a link spends. So a listing needs the barrier only if an order is to fail by it, and those were already marked as decisive.

| Option | Verdict |
|---|---|
| List the neighbours of each sub-account too | No new read at the member. But a wallet would fetch 300,000 pockets in its first seconds, and gain nothing where numbers are sparse. |
| Keep purses up from the feed | Every wallet would read every round, and would still list after each start. |
| List the newest round that has run | It would show entries that may never be saved. |
| Take the unsaved rounds back out, as for a `last_saved` balance | It decodes those rounds for each request, which is milliseconds in a busy head. |
| **List that round, and wait only if an entry may be unsaved** | Entries are numbered as they are made, so one number for each round that was read tells. |

The chosen listing leaves out what an unsaved round spends, which suits a signer. The wallet takes it only if it is as new as all that the wallet has seen saved, and else asks behind the barrier. That also serves members of 0.9.0.
The wallet's question no longer waits for the sync of its order either.

A capture, a release, a decline and a retraction spend none of the pocket's entries, and now wait for no listing at all.

## The feed

A reader that waited for news passed the barrier on each page, so that the page could say `caught_up`. If its feed had 64 movements in the last 64 rounds, the wallet now waits at the member for the next round instead, and proves that by its receipt.

A program may read until `caught_up`, so such a page passes the barrier once in 2 s of the head's time. That needs no state for each reader. A feed that is not busy, or a reader that is behind or does not wait, goes as before.
The cost is that the last page of a burst may lack `caught_up`, and the next request then waits its `wait_ms`. Pages of 64 movements always did that.

We had not foreseen the CPU. The barrier had also been what made pages long, and each page costs two requests and three signatures of each member. So all readers of a wallet now share one fetch, at most once in 10 ms.

## Smaller waits

None of these was timed by itself.

- A page of a feed asked the engine twice about former addresses, and each answer waited for a sync of other callers' orders. What tells only of the book now waits only for the cache, and so does the look-up of an ended id.
- A wallet looked for a new key twice a second. It now looks as soon as it finds its key replaced.
- After a member's restart, the wallet came back within 250 ms, and its questions within 500 more. It now tries every 100 ms, and asks as soon as it is back.
