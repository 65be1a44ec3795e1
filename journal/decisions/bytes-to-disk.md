# Bytes to disk

## The problem

A transfer of about 305 bytes made each member write about 810. Three members at 900,000 a second would need 2.2 GB/s, and the disk that they share
gave 1.7 to 2.5. The goal was 500. By the formats, the log took 420, its index 70 and history 240. History's index and checkpoints took the rest.

## Options

Three members at their peak, one run each. The host withheld 7 to 10 cores during the last two, so their rates cannot be compared, and
checkpoints weigh more in their bytes. Both are in `a5c33187`, behind `HEADWATER_LAYOUT`.

| Layout | Bytes | What else changes | Kept |
|---|---|---|---|
| As in 0.7.0 | 811, 805 | | |
| **Rounds are logged without their ids and usual debits** | 712 to 718 | Reading a round back hashes its ids again | Yes |
| And one index: a segment's index leaves out what history's has | 694 | Look-ups took 3.1 µs for each of the head's transfers, against 1.1 | No |
| And, in place of that, one file: the log is kept, and no history is written | 469 | History's threads save 1.5 µs of 31 | No |

**Shorter rounds.** An id is the hash of bytes that the round has. A debit is nearly always of the coin, from the address of the transfer's last witness, so
it needs only its amount and which member owns the account: 10 bytes, where it had 78. A group's followers get the same record, so their leader uploads less too,
and they hash the ids.

**One index** should save 70 bytes by arithmetic. But a resend or a rival of an older transfer then unpacks a block of 128 KiB, where it read 300 bytes, and
an overload is when resends come. The log could also no longer answer by itself while history is damaged.

**One file is the only layout that meets the goal.** The prototype is a lower bound, as it has no index by address. It lost for what it keeps: about 390 bytes a transfer
against 240, for good, which is 260 GB more each day at 20,000 a second. The log also has seals' salts and transfers that failed, which no archive may show,
so every upload would have to pack it after all. A peak lasts for seconds, and disk space is paid for always.

## A smaller index

A transfer has 2.75 keys in its segment's index: its id, and each input. Each had 22 bytes, of which 18 were the same place. Now a key has 8, and the place is kept once, at the cost of a second read
for each hit. The peak's bytes fell from 713, 709 and 704 to 686, 682 and 678. Earlier releases' files are still read, as making 64 of them anew would keep look-ups waiting for seconds after an upgrade.

**With two copies, 500 is out of reach.** A signature, a key, the inputs' ids and the payee are about 195 bytes that cannot be packed. Twice that, both indexes and the checkpoints come to over 500.

## Look-ups

Proving that nobody has spent an entry asks every segment's index. When index files were written past the page cache, look-ups rose from 0.13 of a core
to 0.30 at the peak. Each index that a process writes now leaves a Bloom filter in memory, of about 4 bytes a transfer, so 99 in 100 such reads are not made.
Its gain was not measured by itself.

## What is left

1. Pack the log's transfers as history does. Repeated owners' keys and small numbers are about 100 of 305 bytes. Single transfers must stay readable.
2. Let history fall behind during a burst, as far as the log's limit. That gives the one file's speed while a backlog lasts.
