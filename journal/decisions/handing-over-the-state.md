# Handing the state to the next release

## The problem

A [staged upgrade](staged-upgrades.md) was a restart of all nodes at once. Each read its checkpoint and up to 1.3 million transfers of log from the disk, while the head stood. The aim is a longest wait of 1 s at 20,000 transfers a second, with 2 and 10 million entries.

With 3 members and 2 million entries, on one core each, the longest wait was 3.0 s. The logs showed where it went:

| Step | s |
|---|---|
| From the first node's stop to the last one's, as each read and hashed the program again | 0.21 |
| Until all had opened their stores | 0.39 |
| The load | 2.0 |
| The backlog | 0.4 |

On the clearing day, 24 nodes read from one disk of about 500 MB/s, and the head stood for 4.8 s.

## Options

The process id must stay, so the new program must come by `exec`, which keeps no memory but files. Only the last was built.

| Option | Verdict |
|---|---|
| A child loads and follows the log, and the old process becomes its supervisor | The process that votes would have another id, and a signal to the known one would miss it. |
| The old release goes on in a child, while the known process loads the new | Two hand-overs, twice the memory, and two guards to keep apart. |
| Keep the tables in shared memory | The floor, but the layout would be a format between releases, and mapping it needs unsafe code. |
| Switch just after a checkpoint | The operators could wait a minute or more, and the checkpoint is read from the disk. |
| Write one more checkpoint first | Checkpoints already make the day's worst spells of the disk. |
| A child of the new release loads, and lists what it has | It reads all from the disk, and takes twice the memory. |
| **The old process lists its own state into memory** | Checkpoints are listed beside the rounds already, and every release reads their format. |

## How it works

- **The yes keeps its meaning.** A node that gathers all yeses now drops them, packs, and asks until all have packed. Then it gathers again. Holding the first agreement would have outlasted the 15 s that `take-back` waits.
  Only a node's own gathering makes it pack, so no stranger can. A liar can switch early or hold the switch up for 20 s, which costs only time.
- **The state is the next program's standard input,** in memory that is sealed once it is whole. Safe Rust can own and close that descriptor, and the checks' children do not inherit it.
- **It is only a short cut.** The load takes it only if the log has a certificate for its very header, and the replay from there is clean. Otherwise the load starts again from the disk.
- **A pending checkpoint can be written only from its own round.** So while one is being listed, the node can pack only a second listing of that round, and the next program freezes it again. We first chose that over putting the switch off by up to a minute. [Nodes now wait](#on-the-clearing-day).
- **The program stays in memory** while its file's inode and change time do, and the others are told before the last check and not after it.
- **The next program restores the state while its store opens.** At first it was also told where the log ends, so that it need not read the rest of that segment or the spare ones.

## What each step gained

Three lone members saved 20,000 transfers a second. Each cell is the longest wait of one run, in ms. The Zen 3 had 32 quiet cores and no AVX-512. On the Zen 5 the whole trial had three cores of a busy machine.

| Build | Zen 5, 2 million | Zen 3, 2 million | Zen 3, 10 million |
|---|---|---|---|
| Before | 3,027, with 8,500 refusals | | |
| The packed state, the kept program, and telling first (`c8823656`) | 1,064 | 651 | 1,812 |
| And a restore on several threads, in huge pages (`918264e7`) | | 373 | 743 |
| And the restore beside the opening, and the known end (`6e7239a5`) | | | 586 |

The first three changes were not timed apart, but the logs part them. The spread of the nodes' stops fell from 210 ms to 3, and the load from 2.0 s to 0.6.

At 10 million, the 743 ms were 46 until the new program ran, 148 to open the store, 412 to restore and replay, and the rest the backlog. Packing took 2.3 s, beside the rounds.
With 8 members of which two were groups, at 2 million, the longest wait was 1,015 ms, and 314 of those opened the stores. That run led to the last item above, and found [a death by SIGPIPE](../bugs/sigpipe-in-the-switch.md).
Afterwards that head waited 914 ms. Its stores still took 295 ms to open, and 146 at 10 million, now beside the restore. **So the gain is the overlap's, and none has been shown for the known end.** Timed by itself later, eight stores with cold caches read 247 MB with it and 254 without, and opened in 158 to 314 ms against 232 to 328. The system probably reads ahead that far. So it is gone; that trial is in `b225e6f0`, and builds with `91b1fc3f`.

**The clearing day misses the aim.** With its 24 nodes and 10 wallets on the one Zen 3 and its one disk, the head stood for 1.8 to 3.2 s by the nodes' logs, where it had stood for 4.8.
The stores were open after 0.4 s, the states were loaded 0.9 to 1.5 s later, and the last node voted 1.3 s after that. No order ended for 1.3 s of the packing either. That day's p99 was 6.2 s, from spells of its disk, so we cannot part the cores' share from the disk's.

The floor for this design is the `exec`, the links and one pass over the image: about 50 + 20 + 250 ms at 10 million, on enough cores.

## On the clearing day

The day's state begins at about 100 MB. On a busy Intel core, packing it took a node about 0.7 s, and restoring it 0.5. Those are 17 and 12 s of processor time for 24 nodes, so the restore alone stops the head for 0.4 s on 32 cores.
Running a wallet's transfer also takes about 6 µs there, so an old state is dear. These are [single runs](packing-wallets-traffic.md#method) on the Zen 3, with the whole day's state and one disk:

| A node that is writing a checkpoint | From the first stop until all have loaded, s | Longest wait, s |
|---|---|---|
| Packs that checkpoint's round | 2.6 | 7.8, as a spell of the disk followed |
| **Waits for it to end, and then packs** | 1.8 | 3.3 |
| Waits until all nodes' have ended, in `492a8e9e` | Not run at this size | |

The second run also wrote fewer bytes. Its checkpoints ended 15 s apart, so the first node's state was that old at the switch. Hence the third row, which was taken out again. A node that can call nobody never learns that all have staged, so it never said that its checkpoint had ended, and every upgrade of its head came after 83 s in place of 23.
An earlier model tester's script showed that. Our first fix, `47bad315`, wrongly took that node for the one that waited. Now a node waits a minute only for its own checkpoint, and then 20 s for the others, as before. One whose checkpoint ends later than that starts from its disk.
In memory and with a sixth of the funding, the load took 0.6 s and the longest wait was 1.2 s. Before all this work they were 0.9 and 1.4 s.

**Packing at a low priority was not kept.** With a niceness of 10, orders still waited up to 1.1 s just before the switch. In a run that was meant to compare it, the switch came after the traffic had ended. On a full machine it would also leave the state older. The switch is in `b225e6f0`.

A unit test shows that a state lists its newest round once its checkpoint has ended. No test of the project's bounds the wait for a peer that calls nobody, as none may assert a timing.

## Testing

A test runs a node in slices of 100 µs, sees from `/proc` which step it is at, and kills it at each of five. It must then go on from its disk, and in a second test contest with no peer. Between slices, no other process may hold the folder's lock.
That test hung once, as Linux loses a SIGSTOP that a thread takes during another's `exec`. The test network now repeats the signal.

In a quarter of the simulator's head worlds, each start is offered a state that the node listed at some earlier time, also after a power cut or on another disk.
Six minutes of seeds caught neither of the load's two mutants, probably as its other checks reject most such states. So unit tests remove those rules.

## What is left

- Nodes that share a machine share its cores for the packing and the restore. On the clearing day, the backlog then takes about as long again as the load.
- A checkpoint that takes over a minute more still costs the replay since its round, from the disk.
- A stay's restart could use the same hand-over, but its next life begins from another round.
