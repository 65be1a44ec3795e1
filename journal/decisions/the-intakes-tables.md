# The intake's tables

## The problem

One thread judges a member's own clients' transfers, and it would have been full near 860,000 a second. Most of its time went
to four hash tables: what the lane spends, what it makes, and two that join resends. A transfer took about fourteen look-ups in them, half to
remove it again, and with 65,000 waiting the tables are far larger than the cache.

## The choice

Transfers leave the lane in the order in which they came. `FifoMap` uses that: its items are a queue, and each chain of the hash ends at the first
item that has left. Leaving needs no look-up, and coming touches one word at random, which is prefetched three transfers ahead. A first copy moves to
ordinary tables only if it gets a resend, is skipped, or is logged as `pending`.

Chunks are now also allocated at their final size. They had grown by doubling, and so took up to twice their bytes.
[twice-the-peak.md](twice-the-peak.md) has the gain.

## More threads

Reading frames, decoding, ids and signatures already run on several threads. Judging cannot, as each transfer may spend what the one before it made.
`a5c33187` packs and hashes each 1,024 judged transfers on another thread. At 250,000 a second the intake's thread took 0.23 of a core with
that and 0.19 without, in one run each. **It gained nothing, and was removed.** Where the intake is busy, every core is, so the helper starts late.

Moving the look-ups in the state to the checking threads was not built. They would wait there for the state's lock, and the lane would have to
remember transfers until the oldest such excerpt had been judged.

The intake's thread now takes about 1.3 µs for each of its own transfers on Zen 3. With 8 cores, signatures run out long before it does, even
at a member that has all the clients. Answers already travel as one message for each caller and turn, and no function of theirs had over 0.1% of the profile, so they were left alone.
