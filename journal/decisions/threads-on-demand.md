# Threads on demand

**The problem.** Linux usually has 32,768 process ids, and each thread takes one. `workloads/mass-close.toml` starts 3,000 nodes, so each may have about ten.
We ran a tenth of it: 300 nodes in 40 heads on four cores, at `--scale 0.001`. They had 14 to 15 each.

Nine were there for good. We had taken the rest for work in progress, but Tokio wakes a pool's idle threads in turn. One small job for each block so kept three threads
alive that had been started together, as each waited 10 s for the next.

| Change | Threads fewer in a node |
|---|---|
| Idle threads end after 100 ms, not 5 or 10 s | 5 |
| The log, history, tidying and files that were set aside have a thread only while they work. Each keeps a pool of its own, so a hung one holds up no other. | 4 |
| During a close, the three files that may hold a better certificate are read in turn, unless one takes 100 ms | Up to 2, at the moment when all nodes need them |

| 300 nodes, one run each, sampled every 5 s | Before | After |
|---|---|---|
| Threads while trading | 4,139 to 4,576 | 1,538 to 1,675 |
| At most | 4,576 | 2,188, at the start |
| Private memory while trading | 2,120 MiB | 1,870 MiB |
| Cores in use | 1.27 | 1.55 |
| The slowest exit, with a limit of 68 blocks | 62 | 63 |

Both audits were clean. Ten times that is 22,000 threads and 21 GB, which fits. [The whole workload](mass-exit.md#on-one-machine-again-for-080) later passed, with about 25,000 at most.

**The cost.** A nearly idle node starts a few threads a second. The runs differ by a thousandth of a core for each node, on a machine whose other load varied.

**What is left.** Five threads stay: the main one, the voter, the network's, the ledger's, and the one that waits for SIGHUP. We did not look into the 6 MiB of a node.

## When no thread can be started

A model reviewer saw that Tokio's `spawn_blocking` panics if its pool is empty and no thread can start. Our pools were empty after 100 ms. On real processes, two seconds of that killed a node and a watchtower.
Nothing was logged, as the log's writer also ended when idle.

| Option | Threads of an idle node | Verdict |
|---|---|---|
| Keep one thread in each pool | About 20 | 3,000 nodes would not fit. |
| One Tokio pool that never shrinks | As many as at its busiest moment | It has no limit for each kind of work. It is right for a wallet, the ledger and the object store's client, which use it. |
| Catch the panic | 5 | A panic aborts the process. |
| Our own pools, which borrow from two kept threads | 7 | Chosen. |

A pool holds a thread for 100 ms after its last job, as before, so a busy one keeps its own. After a start has failed, pools give their threads back after each job, and no thread ends for 10 s.
That also replaced seven Tokio runtimes that were only pools. Threads that only speed something up, as in a replay, now fall back to their caller. So does a write for which io_uring could start no thread of its own.

**The cost** is two more threads in an idle node. The whole mass exit has not been run with them, nor has the speed been compared.

**What a model tester then found.** `exit` read a troubled folder again each second, on new threads, so a shortage in the window aborted it. Those reads now go one by one if they must. It also started a thread for each core, and now runs on its main one.
A pool that had asked for a thread in vain never asked again, so its jobs waited for another pool's. And a process that could start no thread at all ended with no message, as that needed one.
With both kept threads hung on the disk and no new one, a real node still contested and settled.

**Tests.** `threads` among the process tests, and the crate's own.
