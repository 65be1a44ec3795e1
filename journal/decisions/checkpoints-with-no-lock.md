# Listing a checkpoint with no lock

**Problem.** Listing an image held the state's lock, so [rounds waited a third of the time](checkpoints-give-way.md) during a checkpoint
near the peak. A light round could wait for one piece, and then also left the voting thread. Each spend kept a copy of 72 bytes.

## Options

| Option | Verdict |
|---|---|
| Copy the tables, and list the copy | Not built. The copy pauses for 5 to 20 ms with 2 million entries, and doubles the memory. |
| Copy them bit by bit | Not built. It still doubles the memory. |
| Leave spent records in their lists until the image is done | Not built. Unlinking them later would cost rounds each cache miss twice. |
| Records of relaxed atomics, whose slots are not used again until the image is done | **Chosen** (`63f4ce28`). |

An earlier entry said that sharing the records needs unsafe code. That was wrong: a relaxed load is a plain load, and all that an image
has of a record is constant, but for an owner's leaf. The lists do change, so the listing thread makes its own, by a counting sort of
the slots. Those steps are paced like pieces. The image's bytes are as before.

## What it gained

`state_cost`, on 32 AMD EPYC cores without AVX-512, with this change alone. Two runs, as the first one's output was lost. The host
withheld many cores in both.

| 2 million entries, 60 transfers a round | Before | After |
|---|---|---|
| The lock is held for each piece, µs | 268, 438 | 0 |
| A step takes, µs | 268, 438 | 236, 252, and there are a quarter more steps |
| The longest step, ms | 0.7, 1.2 | 17, 12 |
| A transfer while frozen, µs | 2.21, 3.59 | 2.51, 2.81 |

So a checkpoint takes about as much processor time as it did, and none of it is in a round's way. The longest step sorts the busiest
address's entries, which are 9% of all here. With 20 million entries it took 62 ms.

Three members of 8 cores were offered 650,000 transfers a second, with a constant number of entries. "After" also has
[the leaner executor](a-leaner-executor.md) and transfers' views.

| | Before | After |
|---|---|---|
| The most memory of a member, MiB | 602, 602, 548 | 565, 542, 552 |
| Thousands saved a second | 254, 243, 125 | 246, 70, 196 |
| Cores that the host withheld | 0.3, 0.5, 9.8 | 0.7, 16.9, 5.0 |

Only the first pair says anything about the rate, which signatures limit on that machine. **The goal of 512 MiB is missed.** In a heap
profile the index had 38 to 48 MiB, and transfers on their way through sockets, links and the intake had about 130. By arithmetic the
records have 137, and those that are held back about 35.

## 20 million entries

`state_cost --addresses 1000000 --self-custody 0 --round 150`, one run each, side by side on a busy Zen 5 machine. Times are in µs.

| | Before | With both changes | The same, 2 million entries |
|---|---|---|---|
| A transfer; while frozen | 1.97; 2.47 | 1.70; 1.81 | 1.33; 1.41 |
| p99.9 of a frozen round | 2,134 | 847 | 703 |
| p99.9 of a round that adds 100 entries; the longest | 1,514; 7,229 | 1,022; 7,226 | 422; 814 |

## What is left

1. A whole head's waits were not measured with this change: p99.9 at 20,000 a second, refusals at 90% of the peak, and p99 with 20 million entries.
2. A record that is spent after it was listed could be freed at once. That would halve those that are held back.
3. The sort of one very long list could be cut into steps.
