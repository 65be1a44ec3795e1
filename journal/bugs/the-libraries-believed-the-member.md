# The libraries believed the member

**Found by:** A model reviewer, by reading. A model tester then showed it on real processes.

**How it showed:** Another firm's member saved a transfer and answered `rejected`. The example in the docs printed "it will never be paid", and its caller paid again. The member could as well drop one and answer `saved`.

**Cause:** [The commands had been mended](a-false-rejection-paid-again.md), and the libraries had not. `submit`, `lookup`, the WebSocket, the feed, a deposit's or withdrawal's progress, and a payee's move to this head had the same fault.

**Fix:** Each library gives a final answer only with the commands' proof: a receipt for `saved`, a rival's receipt for `input_spent`, and otherwise the certified ids of every snapshot that could have had the transfer. A feed's page is checked against the rounds that it names. What has no proof is refused. A caller can say that the member is its own.

## Which head

A proof is only as good as its manifest, and in 0.9.0's examples the member supplied that.

| Option | Verdict |
|---|---|
| The head that the member named at `prepare` | It breaks no program, and stops the liar of the reproduction. But a member that lies from its first answer makes up a head, with all its keys. |
| A manifest that has a card signed by the wallet's owner key | No liar can forge such a card, and members' programs would run unchanged. But a card is good for ever. One stolen head key, of any head that the firm has had, would then prove anything. |
| The head that the payee's address names | The payee gains from a second payment, and may be the member. |
| Trace the inputs back to a deposit, which names its head | The way has no bound, and a made-up deposit still gives a false `saved`. |
| **The commands' rule:** the caller's manifest, `HEADWATER_MANIFEST`, or its own address | Chosen. The variable keeps 0.9.0's example working where the commands work. |

With none of those, `deliver` still sends the transfer, and ends `undecided` with the reason. Refusing to send would stop programs that ignore the outcome.

## The feed

| Option | Verdict |
|---|---|
| Refuse it at another firm's member | The first fix. It was sound, but took a feature away, and broke 0.9.0's example. |
| A receipt for each item | It is cheap, and a token with `accounts` can get one. But change passes for new money, a deposit has none, and no cursor is proven, so an item can come twice. |
| Receipts, and the bodies that made each input | That shows who paid. It still has no deposits or cursors, fails once the payer's history is gone, and a token with `accounts` may not read those bodies. |
| **Read each round that the page names, and work out its items** | Chosen. One comparison covers every field and kind. Rust runs the node's own code, and the other two have a copy that a test holds against a real node. |
| Read every round | Only this shows an omission. It is what the wallet service is for. |

On an unoptimised build and busy cores, a snapshot with one transfer took 12 ms in Python and 45 ms in TypeScript. Rounds of about 700 transfers took 0.5 ms and 0.2 ms for each transfer.

## Wrong guesses

- A receipt seemed enough to prove a feed's item. It does not show who paid, so an address's own change can pass for new money. Nor does it show a deposit, a replay or an omission. All that needs whole rounds.
- An expiry seemed to need the rounds' bodies, as the commands read those. The ids in `/v1/history` are enough. The search for the first snapshot takes the member's word, as a late start shows in the first header's height.
- `prepare` seemed to need proofs for its splits. They pay only the wallet's own address, so no lie about one costs anything.
- A wallet whose address names its head seemed to need no file. But it then ignored `HEADWATER_MANIFEST`, so that after a firm had left, the advised `amend fetch` changed nothing. A model tester found that by reading.
- The tests seemed to cover each check. A model tester took TypeScript's out in turn, and none noticed an expiry with no valid certificate, or a transfer of another head. The shared cases now have the first, and Python's and TypeScript's tests the second.

## Cost

Medians of 50 deliveries each, taken in turn, at five members of an unoptimised build on four busy cores:

| | Own member | With proof |
|---|---|---|
| Python | 7 ms | 19 ms |
| TypeScript | 10 ms | 66 ms |

Three in five of the signatures checked are the manifest's own, which each check repeats. Python needs `blake3` for the salts of a snapshot's ids.

**Tests:** `clients/cases/lies.json` and `feed-lies.json`, which each library runs against a real member behind a lying relay.
