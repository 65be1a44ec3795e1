# Refusing under overload

## The problem

The first limit was a fixed queue of 50,000 transfers a member. When members were starved of processor time, throughput did not level
off but fell: one run saved 9,971/s of 19,791 offered. A full queue is seconds long, so clients resend, and each resend is checked.

The second rule, in 0.5.0, refused once waits had been over 150 ms for 0.7 s, and then kept the queue at 150 ms. That took every slow
spell for an overload. On 16 machines it refused 591,000 transfers at 150,000/s, for a p99 of 7,279 ms; with the rule off none were
refused, and p99 was 396 ms. Clients backed off for seconds, as nothing told them when to come back.

## The rule

`server/src/admission.rs` refuses for two reasons only: memory, and a queue that has grown for 2 s while the head was saving and would take
over 1 s to drain. It then keeps 0.4 s of the best rate shown. It lives in the server, which sees every arrival and answer, also at a group's
follower. So a refusal is never decoded, and never reaches the member's thread. In a stall the server passes everything on: the member
has time then, and can say `stalled` or `closing`, or find the outcome in history.

## What was measured

Three members of 8 cores on one idle 32-core EPYC without AVX-512, `scripts/trial.py --workload peak --overload`. One run each.

| Offered | Rule | Saved a second | Refused | p99, ms | Memory, MiB |
|---|---|---|---|---|---|
| 170,000 | 0.5.0's | 153,000 | 810,000 | 11,936 | 466 |
| | First version | 167,000 | 0 | 819 | 537 |
| 450,000 | 0.5.0's | 158,000 | 1,694,000 | | 514 |
| | First version | 205,000 | 1,308,000 | | 691 |
| 1,000,000 | 0.5.0's | 47,000 | 331,000 | | 545 |
| | First version | 47,000 | 291,000 | | 613 |

The first version allowed 79,000 transfers and kept 0.6 s. For the memory's sake that became 65,536 and 0.4 s. With that, the changes
below, and execution on its own thread, on the same kind of machine:

| Offered | Saved a second | Refused | p99, ms | Memory, MiB | The driver's cores |
|---|---|---|---|---|---|
| 220,000 | 219,000 | 0 | 197 | 519 | 0.6 |
| 600,000 | 216,000 | 1,727,000 | | 697 | 3.3 |
| 1,200,000 | 220,000 | 1,390,000 | | 716 | 4.4 |

The peak itself was not found, and the runs were of 10 to 20 s. **Memory under overload is well over 512 MiB**, and the smaller queue did
not lower it. What holds it was not traced. In a 2 s pause at 20,000/s, nothing was refused.

## What failed

- **Five times the peak saved a quarter of it, under either rule**, with the machine mostly idle. The profile showed one cause, and we read
  two more from the code. All three were changed together.
  - The driver's one lock on held transfers was its limit: see [driver.md](driver.md).
  - A token out of credit was not read, so its queue was in the socket, where no rule sees it. Its client resent, and a resend uses
    credit and earns none. Now a token that stays short for 0.6 s while it earns is refused at once. Junk earns nothing, and is still not read.
  - Advice went up to 5 s, booked at the rate shown. A burst at the start, before any rate was shown, put nearly everyone off for that long,
    and a low rate then kept itself low. Advice now ends at 1 s, and is booked at twice the rate.
- **A short queue can itself limit the rate.** In the tests' model, a head whose fixed delay rose to 2 s during an overload never stopped
  refusing, at half of its capacity. Dropping the limit when the rate fell was not enough, as the returning refusals looked like growth at once.
  The head now gets 5 s with no limit.

## Only reasoned about

- **Not reading when memory is full** would carry any backlog with no refusal, but hides the queue, as the credit did.
- **A target that follows the shortest recent wait** creeps up under a standing queue. One that follows the gap between snapshots diverges,
  as rounds grow with the queue.
- **Advice inside the answer** would break every program that decodes frames. So it is a frame of its own, sent only to those who ask.
- **Keeping the backlog in the server as bytes** would cost 0.5 KiB a transfer, where a member takes several. It would allow a longer backlog
  in the same memory, but those transfers would get no `pending` in a stall.

## A limit that stays, in 0.10.0

0.9.0 dropped its limit for 5 s whenever the rate fell to 70% of its best. A trace of each half second showed that this happened every 2 to 4 s: rounds end in bursts, so the best was too high, and any checkpoint is a dip.
Each time the queue grew to 65,536, waits passed the clients' 1 s, and they resent. Rounds also grew so long that they passed for stalls, and their transfers were logged as `pending`. One lane's long queue then lowered the others' rates, which dropped their limits too.

The limit could also be too short for good. It was 0.4 s of the best rate, so with a fixed wait of 0.4 to 0.57 s the rate could neither rise nor fall far enough to end it. A model's trial saved 28,000 of 50,000 a second that way.

| Option | What came of it |
|---|---|
| A flat 1 s | It freed that trial, but moves the trap, and is as long as clients wait before they resend. |
| A limit that follows the present rate | Only reasoned. The lane that aims for the longest wait then takes a share from the others in every period, until they have the least. |
| Add the head's present wait | Only reasoned. In an overload that wait is the queue itself, so the limit grows without end. |
| **Twice the shortest recent wait, from 0.4 s up to that wait and 0.4 s** | Kept. |
| **After a lasting fall of the rate, cut the limit and see whether the wait follows** | Replaced by [the lift](#lifting-the-limit). If it does, the head can do less. If not, its fixed wait has grown, and the limit is lengthened. No figure that one member has tells the two apart without a trial. |
| **A period with twice the load counts double** | Kept. Such an overload is refused after 1 s, before every lane has filled its memory. Not timed by itself. |

Thousands saved in each second, with [the headway](a-slow-member.md) in the second row of each pair:

| Machine and load | Build | Seconds | Most MiB |
|---|---|---|---|
| Three members, the slowest on one core of a busy Zen 5, offered 200,000 | Old rule, with the headway | 93 86 92 84 61 32 139 36 68 50 129 52: 78 in the mean | 430 |
| | New rule | 76 118 108 105 112 88 99 102 114 106 122 115: 101 | 304 |
| Eight members on a Zen 3, the slowest on one core, offered five times its 36,000, and the drain | 0.9.0's | 5 to 67 | 619 |
| | New | 26 to 38 | 239 |

The host withheld several cores in both runs of the last pair, and more in the first.
The final build then ran on a Zen 3 whose host withheld nothing, with a peak of 42,900. Each load lasted 8 s, and ran once.

| Offered | Thousands saved in each second, to the end of the drain | MiB, every other second |
|---|---|---|
| Twice the peak | 36 57 46 46 48 45 46 47 41 41 44 44 47 42 42 | 187 to 213 |
| Five times | 31 28 62 50 48 43 44 43 39 42 49 46 47 42 38 43 44 48 46 42 41 52 48 40 47 39 48 47 45 | 201 to 260, as the entries grew |

The first two seconds of the second row are a miss: the slow member then checks the burst that was admitted before the overload was judged, and saves it in the third. One later second is just under 90%.

**The cost** was that a fixed wait which grew *during* an overload kept the head under its capacity for about 8 s, and refusals went on until it had caught up. [The lift](#lifting-the-limit) has since replaced that trial.

**What failed.** The first build made that trial with the fixed wait worse: 14,000 a second for 6 s. It had judged an overload while a new token's credit was still growing, with a limit under the fixed wait.
We blamed a bad transfer's quick answer for that, and now count the second shortest of eight waits. The trial stayed as it was. Two more changes then went in together: waits from before an idle spell are forgotten, and no overload begins until some transfer has waited 0.65 s longer than the shortest wait.
With those it saved 50,200 of 50,000 a second, with a p99 of 831 ms, and no member judged an overload.

## Lifting the limit

0.9.0 had a test in which the head's own wait grows to 2 s during an overload, and nothing is refused once the overload has ended. The cut could not pass it, and it stayed as an expected failure.
Only dropping the limit passes. So the question was when a member can drop it without the flapping that 0.9.0 had.

| Option | What came of it |
|---|---|
| Drop it when snapshots come with none of this lane's transfers | Only reasoned. It would pass the test, but in a real head a longer wait makes fewer rounds, not empty ones. |
| Drop it when this lane's rate falls very low | Only reasoned. When one lane begins to refuse, others fill the rounds, so each would set off the next. |
| **Drop it when the whole head has fallen short of 70% of its best, by 1.1 periods' work in all** | Kept. A dip to half for 2.5 s stays under that. The node counts the transfers of all lanes for it. |

One period with the long queue then tells the two causes apart. If the head's rate is back, its wait has grown, and the next limit allows for that. If not, the old limit returns at the new rate.
This is what the tests' model loses when its wait jumps from 20 ms, in seconds of its work:

| The new wait, s | 0.6 | 0.8 | 1 | 2 |
|---|---|---|---|---|
| The cut | 3.3 | 4.3 | 4.9 | 11.0 |
| The lift | 2.7 | 1.6 | 1.7 | 5.1 |

**The cost** falls on a head that really can do much less: its queue grows to the limit on memory once, for about 2 s. And a slow spell that ends during a lift passes for a longer wait. So a lengthened limit goes back after 30 s, which costs another lift if the wait is still long.

**What failed.** A lift of fixed length left a slowed head with a full queue for too long. Judging by the first period after the limited transfers had ended was wrong too, as they end in a burst, and a gap follows.
And a limit from the waits of the lift's start was too short while the wait was still growing.

## Transfers that come while a node loads

A starting node refused a transfer after 0.5 s, and first looked it up in history, as a copy might have been saved. Those look-ups took 1.5 to 1.8 cores in one load, which was more than the load did. Its clients then backed off for longer than the load had left.

They now wait for as long as a job is reading the state, and for 30 s at most in case the disk hangs. The limit on memory still holds, and what it turns away is not looked up. A node that waits for a peer still refuses after 0.5 s, as that may never end. The price is that a client hears nothing during a load.

Three members with 2 million entries carried 20,000 transfers a second, and one was killed. On a busy Zen 5, the build before refused 5,869 and had a longest wait of 5.0 s, and this one refused none and had 2.2 s, in one run each. On a quiet Zen 3 this one had 1.26 and 1.23 s, with none refused. What is left is the load itself.

## When every member is short of processor

The trials above had one slow member among idle ones. `scripts/overload_trial.py` gives each node one core of its own, and the driver others. All figures here are from a busy Zen 5 with AVX-512, with the data in memory.
Its neighbours moved a rate by a fifth from one run to the next, so the shares of a profile are the firmer figures.

**With few entries the driver hides the problem.** It holds back a transfer until its inputs are saved, so with a million entries only a third of what was offered was ever refused. The runs below had 4 million.

Advice ends at 1 s, so every refused transfer returns within about a second. Refusals therefore grow with the backlog, however cheap each is. And each was parsed for its cost, put in a table, paid for and repaid.

| Three members offered 450,000 a second for 7 s, one run each | Before | After |
|---|---|---|
| The network thread's share of the busiest member | 20% | 7% |
| Thousands saved a second: in the first 20 s; to the end of the drain | 85; 84 | 105; 90 |
| MiB, from the third second to the last | 567 to 635 | 577 to 682 |

Three changes went in together, and were not timed apart.

| Change | Why |
|---|---|
| **A full member refuses a whole frame unread** | The table's cache misses and the parsing were a third of that thread's time. |
| **A token's sockets rest,** so that it gets 100,000 refusals a second for each core | Only this bounds the share. The backlog then waits in order at the client, and the socket's own buffers empty in a fraction of a second. |
| **A resend joins its first copy in the server,** by a hash of its bytes | At the member it was checked again. It came a second behind its first copy, which was then mostly saved, so history had to answer it. |

**The cost** is that a client with a large backlog hears `busy` later: after up to 7 s in that run, in which the transfer waited in the client's own queue. Every transfer is also hashed once more, which is 0.1% of the profile.
A resend by `POST`, or on another connection, still goes to the member.

| Not kept | Result |
|---|---|
| Advice that grows with the backlog | Only reasoned. It [failed before](#what-failed), and binds no client that ignores it. |
| Refusing the part of a frame that does not fit unread too | Only reasoned. One token's long frames of junk would then keep an overload from ending. |
| Batches of clients' transfers of a sixteenth of the backlog | The checks' share was 41.5 and 40.1% without it, and 41.3 and 42.5% with it. |

With a fault at the busiest member in an overload of three times the peak, every audit was clean. These are single runs, in thousands saved in each second from the one before the fault. The group's head had one lone member besides.

| Fault | Seconds | MiB: before; at most |
|---|---|---|
| A lone member pauses for 2 s | 123 0 0 66 131 126 | 330; 525 |
| It is killed | 109 5 17 145 118 97 | 323; 485 |
| A group's leader is killed | 138 71 118 86 105 53 | 403; 503 |
| It pauses for 2 s | 85 75 82 25 21 60 | 350; 487 |

**What stands in the way of 90% in every second.**

- The first second saves 60 to 100%. We did not trace it, but a token's credit is still growing then.
- At the end of a drain only the busiest member's clients are left, and those seconds save 40 to 100%, with that member's core full. It then takes in every transfer itself: the intake, the network and the vote have 30% of its time, against 17%.
  So the peak itself is lower for such traffic.
- Clients' transfers have forgeries among them, and peers' have none. Each has up to 512 others checked again.
- A leader that wakes from a pause costs its group two slow seconds, in that one run. We guess that it passes its old backlog to the new leader, which checks each transfer again and looks it up in history.

### The three changes alone, on a machine of their own

Release builds of `f376342e`, with `691cb64e` and without, took turns on Zen 3 with no AVX-512. Three members of one core had their data in memory, and were overloaded for 5 s.
Cells are thousands saved a second, until the backlog was nearly gone. The host withheld nothing, and every audit was clean.

| Offered | With | Without |
|---|---|---|
| 47,000/s, in the last 6 of 8 s | 32.6, 41.5, 35.4 | 38.8, 33.6, 41.3 |
| 81,000/s | 37.2, 33.5, 37.8 | 39.6, 34.2, 40.6 |
| 204,000/s | 36.8, 42.3, 37.7 | 34.2, 36.3, 36.8 |

**They gain 2 to 16% at five times the peak, and lost 2 to 7% at twice.** Runs of one build differ by as much, so neither is firm. Most of [the gain over 0.10.0](../../docs/performance.md#figures) is from earlier changes.
