# A library called a `whole` batch refused after a lost reply

**Found by** a model, reading the code while it mended [a like bug](a-begun-batch-was-refused-whole.md).

**How it showed.** A scripted wallet read the batch and hung up. The resend got 409, which `pay_all` raised. That says that no id was taken, though the first wallet may come back and pay.

**Cause.** The libraries asked on past a 409 only after they had had reports. A lost reply, a proxy's error and `stopping` did not count. The wallet could also answer `not_ready` and still take the batch.

**Fix.** Each call keeps the wallets that may hold its batch, and a 409 stands only if there is none. A try is over if it made no connection, or got `not_ready`, `busy` or a 4xx.
At first, with several URLs, a wallet's own 409 also ended its earlier tries. [That was wrong](a-refusal-overtook-a-whole-batchs-first-try.md). The wallet now waits for its engine's decision before it says `not_ready`.

**Options and wrong guesses.**

| Option | Why not |
|---|---|
| Count every failed try. | With a standby or a dead partner in the list, no uncovered batch would ever be refused. |
| A wallet gives no 409 while its partner is away. | That would also cover a caller that restarts, or that uses no library. But a resend and a fresh batch are the same bytes, and the fresh one is promised a 409. Only the caller knows which it is, so the message now speaks of "this request". |

The commands need no change. `pay --id` says "nothing was paid" for lack of money only once a link is saved after which no earlier run's can be, and `pay --csv` speaks only of its own run.

**Cost.** An uncovered batch whose reply was lost keeps its call until the time-out. A wallet that is catching up may hold a whole batch for 20 s, where it was 10.

**Test.** All three libraries run `clients/cases/whole-batches.json`. Each failed it before the fix. The wallet's `not_ready` has no test, as its gap was one tick of the engine.
