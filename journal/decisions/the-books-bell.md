# The book's bell

## The problem

A wallet that signs ahead has spent the book's tip before any other copy can read it. So that a second copy [gets a turn](../bugs/some-orders-never-got-a-turn.md), a busy wallet signed nothing for 100 ms or more after each 10 s.
That is 1% of the time, and so it set the p99. A model tester saw it in the longest wait of each second: every tenth had 112 to 140 ms, and bare transfers had no such second.

The pause cannot simply go. W3 holds for a copy that nobody has announced, such as a command with the same key. Its lost links are refused at its own member, so no round shows that it is trying.

## Options

| Option | Why not |
|---|---|
| Pause only once another writer has been seen | One that always loses is never seen. |
| A shorter pause | The other must hear that it has lost, read the book, list its entries and send. A distant copy needs several round trips for that. |
| Pause once in 100 s | The p99 is free of it, but a command waits ten times as long as before. |
| The member tells the wallet of refused links | The copies may use different members. |
| A side account whose key is derived from the book's | One copy may sign with the account's key and another with the owner's, and they would derive different ones. |
| **A side account with the book's two keys swapped** | Chosen. |

None of the others was built. An earlier entry had ruled a side account out, because a limited token cannot write there. That was wrong: a wallet needs the WebSocket, so it never has such a token.

## The rule

A writer whose transfers were dropped three times in a row, and who then reads another's link, sends an empty link in the side account, the *bell*. A wallet that has been busy for a second reads the bell's record once a second.
If that has changed, it pauses each second, as it always did once it had met another writer.

The bell can fail. The busy wallet's member can show an old record, the head may have no room for a new one, and a copy of 0.9.0 does not ring. So the old pause stays, after a thousand times its length: 100 s between near members.

## What it gained

By itself, in a model tester's trial with no pause at all, on a shared Intel machine with AVX-512: the p99 fell from 21 to 8.7 ms at 1,000 orders a second, and from 51 to 15 ms at 5,000. The bell was timed only together with [the other changes](lone-orders.md).
The simulator's second copy now has its payment within 4.5 s, where the test had allowed 11.5.

It costs a busy wallet one read a second, and the head one record for each book key that has had two writers at once.

**Tests.** `crates/sim/src/wallets/tests/turns.rs`: the turn, the owner's key, a member that hides the bell, and a lone wallet that holds back no order in 30 s. The mutants are `wallet-never-rings`, `wallet-keeps-its-turn` and `wallet-pauses-only-for-a-bell`.
