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
