# Look-ups of pending transfers that were skipped

A client that hears `pending` is told to ask again, and a look-up has only the id. History leaves out skipped transfers, so when such a transfer
lost its input to a rival, its id gave `rejected` only while the log had the round. In one trial it turned `unknown` 1.3 s after a checkpoint.

| Option | Verdict |
|---|---|
| Keep them in memory | Lost at a restart or a change of leader, which are likely just after a stall. |
| Put skipped transfers into history | A liar can fill its lane with them for nothing, and peers could not verify them. |
| Leave them in the `Pending` record | A restart offers those again, so a transfer that was refused could be saved much later. |
| Store the id and the answer | Smaller, but the answer needs a job that reads history, and a crash in between loses it. It also goes stale: `refused` can become `rejected`. |
| A log record with the bytes and the reason, kept among the facts that outlive rounds | Chosen. It is written in the poll that ends the transfer, and a group copies it like any other. |

Each segment's opening repeats those facts, so the log carries only the newest 1 MiB. That was first taken to be enough. But it is 64 large transfers, or 4,000
small ones, and one stall can end with 65,536. A test with 800 large ones lost most of their verdicts.

| For the rest | Verdict |
|---|---|
| A larger window | Every segment and every group's copy would repeat it, and a second stall still overflows it. |
| Only the inputs and the interval | About half the size, with the same end. |
| Files of about 1 MiB, written by the log's thread just before it drops any | Chosen. Nothing is written until the window overflows. Memory has 8 bytes of each id and its file's number. |

They are kept for good. Only a member's own clients can add to them, only in a stall, and valid transfers would fill history as fast.

A group's node writes its own, so one that was away had only the window, and said `unknown` once it led.

| For a node that was away | Verdict |
|---|---|
| Put them all in its image | The image would have no bound, and is made on the voting thread. |
| Ask the mates at each look-up that finds nothing | Nodes that are replaced one by one would lose them all in the end. |
| Copy the mates' files, one at a time, and keep what is new | Chosen. No mate is asked until the window has overflowed. Each new link then reads them all again, and meanwhile `unknown` becomes `not_here_yet`. |
