# What is left

Every planned feature is now built. Most goals for speed are missed.

## Correctness first

| Open | Details |
|---|---|
| The README's Known issues. Two are wrong answers, so they come before any more work on speed. | [allowances-that-hid-faults](../bugs/allowances-that-hid-faults.md) |
| `wallet init --after` takes the operator's word for which journal was the wallet's. With another wallet's, it would call paid ids `failed`. `wallet move` checks that. | [a-successor](a-successor.md) |
| Large sweeps of the wallets' simulator found a fault about once in 100,000 seeds, so more may remain. The wait of `wallet init` for unpaid lists has no test. | [allowances-that-hid-faults](../bugs/allowances-that-hid-faults.md), [lists-of-withdrawals](lists-of-withdrawals.md) |
| By reading, a `pending` child in a log of 0.7.0, which does not name its maker, still waits until it expires. No test has that case any more. | [watching-makers](../bugs/watching-makers.md) |
| A leader whose download is thin does not hand over, and one on an overloaded core sometimes does so needlessly. Neither has a test. | [a-slow-leader](a-slow-leader.md) |

## Speed

| Work | What is missing | Details |
|---|---|---|
| The main job's wait | Its p99 is about three times the prototype's. With history, checkpoints and indexes paused it was less than half as long, so those writes come first. | [what-a-step-waits-for](what-a-step-waits-for.md) |
| Groups | Both their wait and their peak miss. On one machine they share a disk and cores, which hides what the design costs. | [a-groups-step](a-groups-step.md), [relaying-entries](relaying-entries.md) |
| The peak | Rate, bytes, memory and the restart miss. No run was made on many machines. | [twice-the-peak](twice-the-peak.md) |
| The wallet | Its wait, many sub-accounts at once, the rebuild, and a swap's wait. | [a-faster-wallet](a-faster-wallet.md) |
| Age | Statements of quiet addresses, a wiped member on a thin link, and what readers cost the main job. | [statements](statements.md), [a-wiped-member-on-a-thin-link](a-wiped-member-on-a-thin-link.md) |
| Changes | An upgrade's longest wait is just over 3 s. A departure is not timed under full load. | [staged-upgrades](staged-upgrades.md), [amendments](amendments.md) |

### The last timings

Two builds ran in turn on a quiet Zen 3, with eight members of four threads each at 20,000/s, for 6 s. The work between them gained nothing here, and groups may have become slower.

| p99, in ms | `325add29` | `124d40e5` |
|---|---|---|
| Lone members | 12.8, 13.4, 14.3 | 15.0, 12.7, 12.2 |
| Groups | 23.6, 29.9, 31.8 | 33.5, 42.8, 25.8 |

With AVX-512, on a Zen 5 whose host withheld one or two cores, three members saved 479,000 and 519,000 a second. One run of 0.7.0 between them saved 445,000. That is too few runs for a ratio, but it is far from twice.

Both times we also meant to time the main job, and got no comparison. `scripts/speed-table` builds before it runs, which seems to have used up our time limit. Call `scripts/trial.py` with a built program instead.

## Before the release

- Run [the clearing day](the-clearing-day.md) and `mass-close.toml` at full size, and the other workloads with faults.
- Rewrite the docs that are still too dense, and shorten the changelog's upgrade steps.
- Run both of the README's commands from a fresh clone.
