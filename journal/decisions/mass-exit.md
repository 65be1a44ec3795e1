# What broke with 3,000 real processes

## The problem

The guard and the ledger's core had passed the mass exit in one thread, with scripted heads. That shows the rules, but
no sockets, scheduler or disk. So each case became a workload, in `workloads/mass-exit/`, and ran with 3,000 nodes and
one ledger process on one 32-core machine that other builds and tests kept busy. `docs/operate/mass-exit.md` has the results.

One run broke audit rules, with too short a history. All else that failed was around the rules.

## The ledger's listen queue

The first runs passed, but members logged 550 connections to the ledger that timed out, and the machine's count of
listen overflows rose from 7,497 to 50,265. The listener had the library's default queue of 128. Every member wakes at
the same block, and an offer needs a second connection beside the long poll. A dropped connection is tried again only
after a second, which was half a block.

The queue is now 8,192, or the kernel's `somaxconn` if that is less (4,096 here). Six later runs were searched, and
logged no such timeout.

## A collapse that fed itself

The first funding run stopped at block 41, and the driver had seen no later block after 110 seconds. It began while a benchmark at a
raised priority took the cores, and it did not end when that did. The run was killed.

1. The system shares cores by thread. Among 3,000 runnable members the ledger got 3% to 7% of a core, and it needs 15%
   to 20%.
2. Long polls timed out, and members reconnected. The ledger reached 19,928 open files, of 20,000.
3. All members have one address here, so they ran out of source ports toward the ledger. A failing `connect` searches
   the whole range: `__inet_hash_connect` took 10.7% of the machine, and the next symbol 1%.
4. That kept the cores busy, and peers' handshakes began to time out too.

The first guess was that offers caused it, as a member may have 8 in flight and 3,000 times 9 is over 20,000. But with
no new block there are no new offers, and the run with the most offers, that of the pages, was never seen above 9,300
files. That limit stayed.

Steps 1 and 3 come from putting everything on one machine, so the cure is in the devnet: more than 256 members beside a
ledger now run at the lowest priority. The same workload then passed, at load averages up to 3,783 and with a second
3,000-member run beside it. No block was over 206 ms late, and the ledger had about 5,000 files open. The benchmark at
raised priority was not repeated, so the two runs differ in that too.

The price is latency. In `busy-neighbour.toml` the busy head's p50 was 25 to 167 ms by phase at the lowest priority, and
8 to 43 ms with the ledger on a second loopback host, where members keep theirs. Those are single runs of different
builds under different loads. To measure waits beside a crowd, use several hosts, and give the busy head its own cores.

A ledger on a machine of its own can still be starved, or run out of files. Members then retry with jitter, each about
once in 8 seconds at this block time, and no window runs while no block is made.

## Pages of a head that closed in mid-round

In the run of `pages.toml`, 3,190 of 3,200 pages went into 11 blocks that were all at least 96% full, and 2 into
the next. After four empty blocks came the last 8, all of one head.

That head had been closed while it was crediting a deposit. Its members had executed a round that was never certified,
so their state was one round past the settled header, and pages come from the state. A member goes back only once the
`Settle` is final, 10 blocks later. The scripted heads had never been in mid-round. Busy heads usually will be: when a stalled
machine left `lone-survivors.toml` with transfers open at the close, 269 of its 400 pages came late in this way.

| Option | Why not |
|---|---|
| Go back as soon as the `Settle` is seen | A rollback can reopen the window, and a hidden certificate for the dropped round can then win. Lying peers could meanwhile have had that round replaced in the log, and its pages would be lost. |
| Load a second state, for the pages alone | It doubles every member's memory, in every head at once. |
| Send no page before its `Settle` is final | Blocks would be full from the first page to the last, but only because every page waited. |

None of those was built. Instead the owners' tree keeps the leaves that each uncertified round overwrote, 44 bytes for
each outside owner that the round touched, and drops them once the round is certified. The earlier pages are worked out
from those and the present tree, so the state never goes back before the `Settle` is final. The guard checks each page
against the ledger's header, so a wrong one cannot be sent.

In the simulator such a head now pays its page two blocks after its `Settle`, and pays the other snapshot's page if a
rollback lets a hidden certificate win. The next run of `pages.toml` had no empty block: 11 at least 98% full, and 6
pages in the twelfth. Whether any of its heads had closed in mid-round was not recorded.

## The largest run that one machine holds

`mass-close.toml` with `--scale 0.06`, four times:

| Run | Result | Cause | Change |
|---|---|---|---|
| 1 | Stopped in the set-up, with 8 GB of memory left | All 400 heads loaded at once. In a trial, a member took 28 MiB just after its load and 20 some 40 s later. | The driver loads one head for each core at a time. The next run peaked at 66 GB. |
| 2 | Paid in W + 3, but 7,285 transfers unsaved, and rules 4 and 5 broken | One disk under 3,000 members took 50 to 70 ms a sync. History was 32 MiB, to save disk. The busy heads stalled from 47 s on, by all signs while a checkpoint had yet to cut it. | Default history, and half the members' data in memory. |
| 3 | Stopped in the set-up | The ledger's new 429 met the driver's first deposits, while 3,000 members opened their heads. Only nodes sent again. | The client library sends again. |
| 4 | Passed, W + 3 | | |

Run 2 showed a fault of the product too. With its history cut, a member could not prove that a `pending` transfer had
never been saved, and answered `unknown` at the settlement. But an input that is unspent in the final state proves it,
and the answer is now `rejected`. A chained transfer whose input never came to exist still needs the history.

The file then passed unscaled on 122 machines, at the first try.

A full-size member was searched for cheap savings, and none was taken. Of its 190 MiB, 128 million bytes are the entries'
records. Of its 220 MiB of disk, about 150 are the log of the transfers that made the entries. Having the allocator
return freed memory at once saved 2.3 MiB of 19.6 at 120,000 entries, too little to pay for the extra page faults of a
busy member.

## Late blocks

Blocks had been up to 9.2 s late on the shared disk. The guess was that the ledger's journal was at fault: it grows, so
each sync needs a commit of the file system's journal, which the members' zero-filled logs avoid. Two writers of 100 KB
each half second, on the disk that 3,000 loading and trading members kept saturated, showed otherwise:

| Sync after | p50, ms | p99 | Worst |
|---|---|---|---|
| An append | 71 | 222 | 245 |
| An overwrite of zeros | 53 | 197 | 221 |

So the journal stayed as it was. In `lone-survivors`, with no second large run beside it, the ledger was at most 24 ms
late even on the shared disk.

## Limits on offers

Offers waited for their check in one line, bounded only by the 30,000 connections. A plain rate limit would be unsafe: a
block counts toward a window unless it knowingly left out a dispute, and an offer that is refused unchecked is not
known. Counting refused bids instead would let unsigned junk stop every window for free. So disputes have a line and
threads of their own, and only other offers are refused. False disputes can still lengthen that line.

## Two tests that tested too little

- The first dear flood began one block's time after the close requests, and passed in 184 blocks. The blocks showed
  that only one stale close had got in before it, so 199 heads had nothing at stake. The workload now pauses the honest
  members until the flood has begun, and 193 stale closes stood through it.
- In `mass-close.toml` at a thousandth of its size, most heads save nothing in the 30 seconds by which the close is
  stale, and there were only 67 contests. The other workloads give every head a transfer each 4 seconds, a deposit and
  a withdrawal.

## The driver's placement

`--spread heads` weighed a head by its entries alone, so a host with a head of 20,000 transfers/s would also have got
about 30 other members. It now weighs the rate too. Such a head takes about 17 cores, more than a usual host has, so one
that weighs several hosts' shares is dealt out over that many.

## Idle memory

An idle member of 16 had 20.05 MiB resident at worst, of which 3.5 MiB was its own and the rest code that all members
share. Link-time optimisation with one code unit gave 18.8 MiB, for a build of 11 CPU-minutes. A later build without it
measured 19.5, so the margin to 20 was within the noise. Release builds now use it, and with jemalloc the figure is 17.9.

A lone survivor of 16 took 0.5% of a core to dial its dead peers each second. Slowing to about 3 s after 60 failures gave
0.22%, and 3 to 6 s gave 0.10%. The price is up to 6 s more at the end of a partition that lasted over a minute.

## Again, under the paid window

All the workloads ran again on virtual machines, with the ledger on 2 cores and TLS. Seven passed at the first try, at
most two blocks later than before, as blocks full of disputes no longer count. Three did not.

| Workload | First try | Cause | Second try |
|---|---|---|---|
| `pages`, 5 member hosts | The ledger stopped answering, and the run ended with no audit | It ran out of its 20,000 open files | Fixed, and passed on the same hosts with 10,081 connections at most |
| `cooperative`, 2 hosts | One head took 5 blocks, over 4 | The hosts were overloaded: p99 was 14 s before any head ended | 2 blocks on 4 hosts. Nothing was fixed for it. |
| `busy-neighbour`, 5 hosts | Two chained transfers ended as `unknown`, which breaks rule 5 | The busy head had 8 cores of the 17 that it needs. Transfers waited for up to 150 s, and by all signs its 512 MiB of history had been cut meanwhile. | Passed on 12 hosts. The `unknown` is a fault of pruned history, and more hosts only hide it. |

The guess that was dismissed [above](#a-collapse-that-fed-itself) was right after all: a member could have 8 offers in
flight, and 3,000 times 9 is over 20,000. On a fast ledger they never pile up. On a slow one they do, and a listener
that is out of files accepts nobody, so no guard could have contested either. Routine offers now take two connections,
disputes never wait behind them, and the listener's limit stays below the system's, where it shares its room by address.
The second try never reached that limit, so it tested only the first two.

The run at full size, 2 million entries a head on 122 machines, was made at `f09cd06` only. It paid all in W + 3.

All ten were run again at `1a0703e`, with lasting history and more member hosts, and passed at the first try. The busy head's
`unknown` answers were gone, and `lone-survivors` took W + 4. Those are the figures in the docs.

## Details of the runs in the manual

Heads had 1,000 entries: 2,000 in `mass-close`, 6,000 in `pages`, and 2 million in the busy head. The latest block was 1.4 s late, in `cooperative`.
The ledger had at most about 10,100 connections, in `pages`, whose first 9 blocks of pages were full. The hosts were too few to measure waits: p99 was up to 2.2 s,
and 0.1 to 0.3 s by phase in `busy-neighbour`, which ran with `--member-history-mib 512`.

## On one machine again, for 0.8.0

`mass-close.toml` ran with three assets, at `--scale 0.001`, on 32 cores that builds and sweeps also used.

| Run | Result | Cause | Change |
|---|---|---|---|
| 1 | Stopped in the set-up, at a load of 4,800 | All 3,000 nodes made their files and links at once. 2,560 logged a slow disk, and one of the driver's calls to the ledger timed out. | The driver starts one head for each core at a time, and repeats its call for a block. Then 228 logged a slow disk. |
| 2 | 24 heads stalled for good in the set-up | A fault of the product, which only a starved thread shows: [the stand-in for the voting thread](../bugs/a-stand-in-that-never-left.md) kept the member for ever. | The request to give it back now stays set. |
| 3 | Passed, W + 4 | | |

In run 2 the node blamed its disk. `/proc/PID/fdinfo` showed a completion in its io_uring that nobody had taken, and our first guess was a lost wake-up there.
The threads' `wchan` told the truth: the voter waited for a lock, and the main thread was in `epoll_wait`.

The same look found a thread waiting for the disk to write the lease. That file was emptied and written again at each block, which ext4 answers with an immediate write.
It is now overwritten in place. In a loop of the same system calls, three times each, that took 11 to 17 µs and wrote nothing, against 107 to 214 µs and 4 KiB. Run 3 did not have this change.

Run 3's nodes used 18 cores for 100 transfers a second, about half of that in the kernel, and the load was over 1,000 while cores were idle. We did not find out why. [Threads that start for each small job](threads-on-demand.md) are the first suspect.
