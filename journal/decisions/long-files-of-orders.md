# Long files of orders

## The problem

For 50,000 orders, Python took 3.7 s and TypeScript 2.9, from a service that needs under one. `pay --csv` took 2.1, 3.6 and 4.7 s for three like files in a row.

## The command

A profile showed the growth in reads of the store. Its filters cover only ids, and the rows that find a payment by its output have other keys. So each such read went down the tree of every run, and each row of a file made three:
one to find damage early, one to find a repeat, and one before its own row was written.

| Option | Verdict |
|---|---|
| One sorted pass for the whole file | It reads each block once, which still grows with the book. |
| Numbered rows under the output's hash | Paying the same output again would need a counter, and a check that the id is not there already. |
| **An empty row under the output's hash, which the filters cover** | Only an output that has been paid is scanned for. |

With `--allow-repeats` it now looks for none, and a new payment's row is written unread.

| CPU for each of four files in a row, s | |
|---|---|
| Before | 2.7, 4.2, 5.4, 6.2 |
| With no look for repeats | 2.6, 3.3, 3.7, 4.5 |
| And with the row written unread | Not timed |

These are single runs on four cores of a busy Zen 5, with `--allow-repeats`. We had first overlooked the third read.

The list of ids that a command has claimed is still rewritten by a long file, at 32 bytes for each earlier id, and with a sync for each of its files. That did not show at 250,000 ids in memory, and was not timed on a disk.

## The libraries

Each request of 1,000 orders waited for a round, with nothing under way at either end. On the same cores, Python took 4.2 and 4.1 s with requests of 1,000, 2.8 and 2.7 with 4,000, and 3.0 and 2.8 with 10,000. Of that, 1.3 to 1.7 s is its own CPU.

Two requests at once would gain more, but the later one could then take money that an earlier order needs. So a request now has as many orders as went before it, from 1,000 up to 8,000. A short call goes as before, and a wrong token still shows after the first thousand.
