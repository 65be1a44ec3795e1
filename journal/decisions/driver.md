# A driver that is not the limit

## The problem

The limit in `workloads/busy-head.toml` is a p99 of 10 ms from the planned send time, and the highest rate is 500,000 transfers/s. Any
lateness of the driver counts as wait, and on one machine any CPU it takes is taken from the members.

## What was measured

`cargo test --release -p headwater-bench --lib -- --ignored --nocapture` sends 6 s of `peak.toml`'s traffic over
WebSockets to a stand-in that saves everything at once. One run each, on a shared 32-core machine with a load average
of 55 to 65, so the tails are pessimistic. Cores include the stand-in's.

| Timer | Rate | p50 | p99 | Cores |
|---|---|---|---|---|
| `timerfd` (kept) | 20,000/s | 0.20 ms | 0.83 ms | 0.9 |
| Tokio's (commit a794655) | 20,000/s | 1.04 ms | 2.26 ms | 0.5 |
| `timerfd` | 500,000/s | 1.7 ms | 14 ms | 3.7 |
| Tokio's | 500,000/s | 4.0 ms | 42 ms | 1.6 |

Tokio's timer is cheaper, because it sends a millisecond's transfers in one frame. That also flatters the members, and
it puts 1.4 ms on a 10 ms limit, so the precise timer stays.

Planning 3 million transfers took 7.8 s on one thread, and hashing and signing them 6.5 s. Together that is over twice
their 6 s of traffic, so both are done beforehand.

## Clients beside their members

From one host, 500,000 transfers/s are 190 MB/s through one link, and the members' hosts have cores to spare for sending. But a transfer
must wait for inputs that another host's clients sent, and the audit needs every answer in one place.

| Option | Verdict |
|---|---|
| Plan traffic so that no input crosses hosts | Changes the workload: most payees are at other members. |
| Each host reads every snapshot's ids from its member | 16 MB/s of history reads at each member, inside the measurement. |
| Each host writes a history, to be merged later | 750 MB to collect. |
| Hosts trade a bitmap of saved steps through the first, and hand it their answers at the end | Chosen. Steps are in order of time, so few words change in 25 ms. The findings of 17 hosts came to 156 KiB in a 6 s run. |

Only the last was built. Every host plans all the traffic and hashes all ids, and a fingerprint shows that they agree.

## What the driver costs

Three members on one idle 32-core machine without AVX-512, unless stated. One run each.

| Seen | Cause | Change |
|---|---|---|
| 1.65 cores at 170,000/s | Up to 5,000 frames a second on each connection, each with a timer and a wake-up | The gap between frames grows with the rate, to 1 ms |
| 5 cores at 1,000,000/s offered, and 47,000/s saved | One lock on the table of held transfers | A list without locks, threaded through the steps |
| A third of its profile in looking up inputs | Encoding at send time chases three pointers for each input, through gigabytes | All bytes are made beforehand, for 320 bytes more a transfer |
| 40% of its profile under overload in one heap | Millions of resend times | A list for each millisecond |

With the first three, 220,000/s took 0.57 cores, and 20,000/s to 16 members took 0.37, as before. Not measured by themselves: Zipf draws from tables, ids hashed in parallel, one thread for each 75,000/s in place of one for each core, and
fetching snapshots after a run that has no faults.

## Wrong guesses

- The first version kept resending refused transfers until it gave up. In an overloaded run, some 15,000 were then
  `pending` at the cut-off, and the audit blamed the members. Now it stops resending at the end, and waits for what is owed.
- That stopped too much. After a change of leader a `pending` transfer's resend may be answered `unknown`, and the driver left it at that:
  6,716 breaks of rule 5 in one run of 15 nodes on 4 cores. It now goes on asking for those, and 12 overloaded runs broke no rule. On 2 cores,
  9,151 were still pending after the 30 s of grace, with the head still saving. Given 280 s in place of 90, that run saved them all.
- We suspected the head when a run ended with 8 transfers unsaved, 12 s after its backlog had gone. In other runs the last transfers were all links
  of chains. Each is refused until its parent is in, and is sent again only every 5 s, so a chain ends some 15 s after the rest.
- Counting every unsaved transfer as waiting to the end gave `bad-restarts.toml` a p99 of 64 s, all from transfers due
  after its members vanish. Those have no wait now. Others that stay unsaved still count, or overload would look fast.
- At four times what the head could save, first sends were 24 s late. We blamed its preferring writes to reads, and now it
  reads first. That is the safer order, but it was not the cause: three runs in turn saved 143,000, 219,000 and 231,000/s
  before, and 178,000, 243,000 and 213,000 after. That lateness also counts holds for an unsaved input.

## How hosts work together

Hosts take no commands from each other. Each derives the same keys, tokens and TLS certificate from the secret and the
file, records its progress as entries on the ledger, and reads the start time there. Clock differences shift faults,
never waits: the host that sends a transfer also times it. A head is audited on one host, and findings are a few hundred KiB.

With `--spread clients` every host plans all the traffic, and signs and sends its own part. Through the first host they tell each other every
25 ms which transfers are saved, and at the end hand it all that their clients heard. With `--spread heads`, heads are balanced by size and rate.
One that weighs several hosts' shares is dealt out over that many, from host 1 up, with its clients on the last.
