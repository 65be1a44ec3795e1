# Sharing the API among tokens

Tokens had rates, but everything else was one pool: connections, WebSockets, the two threads that read history, and the
member's time for checks. A caller with no token could hold every connection. A client with no money could take ten cores with badly
signed transfers. With 64 readers of history on one token, another token's feed took 1.9 s in place of 2 ms.

## Slots and memory

A fixed quota for each token is too small for a lone gateway, or too large to protect anyone. So one `Pool` serves connections, WebSockets
and buffers: anyone may take what is free, and when nothing is, the holder with the most loses its oldest connection.
A connection is a stranger's until it shows a token, so strangers displace only each other, and only after 250 ms.

Dead WebSockets are found by TCP keepalive and not by pings. A documented client that reads only its answers need not send pongs, and
pings would have dropped it. This was reasoned, and has no test. Half-sent WebSocket frames are bounded only by the number of streams.

Each token gets two of eight threads for history. Under the same 64 readers the feed's p50 / p99 is then 2.7 / 7.9 ms, against 2.4 / 4.2 with none.

## Checks

A fixed rate cannot work. An honest token needs 500,000 checks a second, and a failure costs many times a success: its batch is
checked again singly, and then history is asked about each input. So checks are paid for in advance, and only a new save pays back.
An old save does not, since any reader can copy one from history. The cost is read from the bytes. The count of witnesses is
taken as the largest that fits, because a signature can be made to end like a smaller count.

Out of credit, a WebSocket is not read. Refusing was rejected by reasoning: the sender would loop at the speed of the wire.

Two members on one machine, each with an honest token at 5,000/s. A third token at the first member keeps 16,000 junk transfers
unanswered. Each cell is the honest p99 in ms at that member: calm, in the flood's first 5 s, and in the next 5 s. Medians of three runs.

| Junk | No budget | Credit starts full (`6b1728f`) | Credit is earned |
|---|---|---|---|
| Bad signature, 128 inputs | 9.6, 27, 25 | 9.0, 18, 8.5 | 36, 39, 41 |
| Bad signature, 1 input | 12, 37, 36 | 9.4, 136, 11 | 41, 44, 34 |
| 120 bad signatures | 11, 3,470, 7,688 | 9.2, 380, 9.6 | 42, 40, 35 |
| Good signature, 128 unknown inputs | 9.1, 219, 30 | 10, 62, 8.6 | 31, 43, 38 |
| Cores that the lasting flood adds | 4 to 10 | 0 to 0.7 | 0 to 0.2 |

The first two columns are from an otherwise idle 32-core EPYC. The last is from a later commit on a machine with a load of 33 to 66, so
compare only within its cells. It cannot settle a difference of 25%, and has yet to be repeated on an idle machine.

The wrong guess was that a token should start with full credit, so that it can resend after a fail-over. That ended the lasting harm, but
the whole credit went in one burst, and one run's p99 was 1.8 s. The member checks in order, so the first answers that would have marked
the token as a forger came only after the burst was in. Three changes were made together, and not measured apart:

- A token starts with one frame's worth, and earns the rest. It reaches the most in 8 round trips. Resends have a reserve of their own.
- Earned credit fades, so a burst is bounded by about 5 s of the token's own honest traffic.
- A dear transfer always has its signatures checked first, on its token's own threads.

What is left is the free credit. One run of the three still showed 158 ms in the first 5 s of small forgeries, and unknown inputs add about a third.
It came back every 4 s, so a token could pulse. Now failures lower what is refilled, and a token gets that burst once.

On an idle machine, with 16 members at 20,000/s, this is the p99 of each second in ms, over all
honest transfers. One run each.

| Junk | Median of 8 calm seconds | The flood's first second | Median of the next 7 |
|---|---|---|---|
| `forged` | 48 | 267 | 45 |
| `missing` | 35 | 78 | 34 |
| `wide-forged` | 36 | 26 | 36 |
| `wide-missing` | 33 | 33 | 37 |

So a lasting flood costs nothing that shows, and the one burst does. A token that has sent 1,000 transfers with none saved now has its
signatures checked apart. That does nothing against unknown inputs, which fail only after a round.

So a new token now gets its free credit 200 transfers at a time, every 20 ms. Failures use up the rest, and its first save releases it. A credit that
simply starts small was not built: after a fail-over every token is new, and would take eight rounds to earn one frame. We also tried dropping the
count of 1,000, as the steps seemed to cover it, but 200 forgeries then reach the member, and a test caught that.

`scripts/flood.py`, on 32 cores without AVX-512: the p99 of 4 s in ms, and of their first second in brackets. The last column is the core-seconds
that the host withheld in the few minutes around the run.

| | Calm: before, between, after | `forged` | `missing` | `wide-forged` | `wide-missing` | Withheld |
|---|---|---|---|---|---|---|
| Without steps | 52, 110, 67 | 53 (39) | 143 (54) | 56 (46) | 65 (49) | 92 |
| With | 55, 49, 57 | 59 (66) | 53 (55) | 50 (52) | 50 (43) | 141 |
| With | 41, 32, 32 | 35 (41) | 31 (31) | 29 (25) | 34 (26) | 12 |
| With | 46, 57, 156 | 52 (58) | 52 (58) | 96 (57) | 173 (81) | 39 |

Two of three runs are within 25% for every kind. The third grew slow during a flood and stayed so after it; we suspect the host. The spike of the first second
is gone, but the run without steps had none either, so **the steps' own gain is not shown in time**, only in a test that counts: under 1,300 junk transfers in
the first second, where there were about 5,000. A token that gets one saved first still has one burst.

An honest token is not held back. With a member that answers at once, one stream takes 0.29 µs a transfer in frames of 1,000
(`stream_throughput`, test profile, the loaded machine).

## One payment from Python and TypeScript

They were reported to take 32 and 45 ms, against 9 over HTTP. That did not recur, but both spent about as long on preparing as the head on saving, or longer.
Both asked for the status each time. Python encoded a transfer five times and verified its own signature. TypeScript decompressed a point
for each address that it read, signed in JavaScript, and used `fetch`. These are `prepare` and `deliver` together, in ms, with no `keep`:

| Idle machine, 3 members | Before | After | The first payment, before | After |
|---|---|---|---|---|
| Python, median of 200 | 6.7 | 6.0 | 10 | 10 |
| TypeScript | 9.2 | 5.2 | 76 | 27 |

## Overload

The member's limit on waiting transfers refused whoever came next, so a greedy token got a modest one refused. Now a token with
under half the mean of unanswered transfers passes. With the mean itself as the line, two greedy tokens would take turns at being under
it, and raise the queue without end. That was reasoned, not measured.

## Standard error and slow links

`tracing-appender` also drops lines, but covers only the log. Progress, errors and the panic message must pass the same queue, or a process
that is about to die hangs on its last words instead. So the queue is ours.

The first test of a reset on a slow link passed with the fix taken out. A member with no work of its own waits 12 s or more for a sign of life,
and only one that is stalled gives up after 4 s. The test now gives both members work, and stalls for good without the fix.

## Credit as built

A token pays for each transfer's checks in advance: 4 for a witness, 1 for an input, and 1 for each 512 bytes.

| | Credit |
|---|---|
| At the start, and refilled at 6,000 a second | 25,000, or about 4,000 small transfers |
| A transfer that is newly saved | Pays back one and a half times its cost, up to 600,000. What is earned fades over some 10 s. |
| One answered `busy`, `stalled`, `catching_up`, `closing` or `head_settled` | Pays back its cost. |
| A resend of one that was saved before | Pays back its cost, from a reserve of 600,000 that new saves refill. |
| Any other | Pays nothing back, and lowers what is refilled by its cost, to 1,000 at the least. New saves raise that again. |

So credit grows with each round trip while more than two in three transfers are saved, and a token whose transfers all fail gets
about 1,000 small ones a second. With no credit its WebSockets are not read, and a POST that has waited 5 s is refused as `busy`.
A token that stays short for 0.6 s while its transfers are being saved is refused what it cannot pay for at once.

Signatures are checked apart from other tokens' if the transfer costs over 40, or if more than one in a hundred of the
token's are bad, or if it has sent over 1,000 and none is saved yet. A bad one is then `bad_witness` at once, even if the same id was saved with good witnesses.
