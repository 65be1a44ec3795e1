# Votes to all, or through a collector

Signatures take 240 messages a round among 16 members. Through one member they take 30, and one more one-way delay. Holds gain nothing, as they
already share a write with the next seal.

In the trial, the last member passed on each full set, and every member still checked all of it. It had no way round a collector that
withholds, which a real one would need.

Sixteen members shared one 32-core machine without AVX-512, at 20,000/s with 400,000 entries, built with thin link-time
optimisation. Pairs are p50 / p99 in ms, from runs of 6 or 7 s. The variants are environment settings in `9653977`, and
`af9c47c` removed them.

| | Two runs | CPU, µs a transfer |
|---|---|---|
| To all | 22.6 / 34.4, 22.6 / 37.0 | 72, 63 |
| Through a collector | 21.2 / 34.2, 23.2 / 37.0 | 70, 64 |
| The bare message pattern, to all | 5.0 / 11.3, 4.9 / 7.4 | |
| The same, through a collector | 5.4 / 8.0 | |

**Votes go to all.** We expected the saved system calls to show, but the kernel has only a fifth of the CPU. A collector would add a delay
between sites, and make it harder to name who stalls a head. It was not tried on separate machines, where each packet costs more.
