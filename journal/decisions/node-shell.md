# The node's shell: threads, links and the allocator

## The problem

A member of a 16-member head runs up to 500 rounds a second, each with three broadcasts to 15 peers. That is
22,500 small writes and as many reads a second, before any transfer. The same program must also idle
3,000 times on one machine. So the cost to watch is each message's system calls and thread hops.

All figures are from one 32-core virtual machine that other work kept at a load of 40 to 130. They support
comparisons of CPU and memory, and say nothing about latency.

## Threads

Below 4 `cores`, the core, the links and the client API are tasks on one thread. The driver takes every event
that is ready, polls the core once, and gives each peer one write. From 4 up, the core keeps the main thread,
and links are encrypted on others. Pools start threads on demand. The threshold of 4 is a guess, and no other
layout was built.

A profile of one member, under `busy-head.toml` at a tenth of its size:

| Thread | Share of the member's CPU |
|---|---|
| Core and links, in the kernel (mostly TCP) | 34% |
| Core and links, in user space | 52% |
| Log | 13% |
| Disk jobs | 1% |

Curve arithmetic alone was over 26% of the whole. Under `strace`, which slows the member, 6,623 writes and 3,562
reads took 253 waits and 165 timer settings. The shell's own share is small: what remains is the number of
messages and signatures in a round.

An idle member of 16 has 2 threads and 31 open files, and takes 0.02 to 0.03% of a core. Of its 17 to 19 MiB,
about 3 are its own. The rest is the program's code, which all members on a machine share, and which grows with
the program.

## Links

TLS 1.3 from rustls, which the client API needs anyway. The TLS key is thrown away at each start, and the
head keys sign the session's exporter secret. A head key therefore signs only under Headwater's own domains,
and no firm handles certificates. Noise was not built: it would have added a second cryptography stack.

Two things that the first design missed, both found by reading the core:

- A process that has been fenced off must stop dialling and accepting. Peers keep the newest link, so each of its
  dials would displace its successor.
- A bound on queued *events* is no bound on memory when one message may have 64 MiB. Each link also has a budget in bytes.

After a kill, a member of an idle 16-member head passed its read barrier 0.15 to 0.35 s after its process was
started again (six restarts). The higher figures are members that first wait for lower ones to dial.

## The allocator

The guess was that mimalloc would win, as buffers are made on one thread and freed on another. Two members
saved 30,000 transfers a second, with both builds running at the same time so that they met the same noise:

| | glibc | mimalloc without huge pages (`438690d`) |
|---|---|---|
| CPU for each transfer, microseconds | 49.3, 39.7, 36.3 | 49.2, 39.5, 35.6 |
| Samples in the allocator | 7.7%, 6.9%, 7.6% | 5.5%, 6.1%, 6.0% |
| Peak memory, MiB | 158, 167, 174 | 187, 206, 206 |

With huge pages, its default, an idle member took 30 MiB against 18. Earlier runs at 60,000 a second, and with 16
members, swung too widely with the machine's load to rank the two. At most 2% of CPU is not worth a fifth more
memory, so we kept the system's allocator at first.

## The allocator, again

The comparison above ran under steady load, where allocators barely differ. Faults showed what it missed. The same
binary ran `workloads/short-faults.toml` once with each allocator, on a quiet machine:

| | Peak memory | Memory 10 s after the last fault | p50 | p99 in the last calm seconds |
|---|---|---|---|---|
| glibc | 976 MiB | 837 MiB | 13.3 ms | 14 to 19 ms |
| jemalloc | 514 MiB | 321 MiB | 9.4 ms | 11 to 14 ms |

A backlog is allocated on many threads, and glibc keeps each thread's high-water mark. With 4 members on a crowded
machine, glibc peaked at 695 MiB, mimalloc at 463 and jemalloc at 459. We took jemalloc, since mimalloc had used a fifth
more memory in steady running. It costs an idle member about 1.5 MiB.
