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

Each segment's opening repeats those facts, so only the newest 1 MiB are kept. An older one is `unknown`, for which the advice is to send the bytes again.
