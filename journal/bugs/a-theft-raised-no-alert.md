# A theft from a wallet's account raised no alert

**Found by** a model tester, on real processes.

**How it showed.** A thief with the account's key took each payment that came in. `conflicts` stayed 0, and nothing was logged.

**Cause.** The wallet noticed a plain transfer only if that took an entry which it then tried to spend.

**Fix.** A wallet signs only links, so it counts every other transfer that takes money from its accounts. It searches each round that it fetches. So that this needs no reader of a feed, it also fetches its accounts' rounds by itself, from where its journal had read the book.

**Cost.** One read for each account every 5 s, and the rounds that it has been in. That reading rests 30 times as long as it works, so with no reader of the feed it falls behind under a heavy load. What it has not reached by a restart is not counted.

**Not chosen.** Comparing lists of entries would miss money that comes and goes between two lists.

**Left.** Another firm's member can leave the round out.

**Test.** `a_theft_is_counted_although_the_wallet_never_tries_those_entries`.
