# History that former members signed

## The problem

After an amendment, readers took a certificate of any of the head's manifests. So the firms of an earlier manifest could show a joiner's wallet any payment that they liked,
and so could anyone who had collected that manifest's keys. The docs only warned of it.

The rule is now that a header counts if every present member signed it, or if it is an ancestor of one that they all signed. After a departure or a change of terms the first case covers all history.

## Showing ancestry

Headers named only the one before. A busy head makes about 50 million a day.

| Option | Cost |
|---|---|
| Follow `previous` | 32 bytes and one read of history for each round: 1.6 GB for a receipt that is a day old. |
| Have the present members sign an old header on request | A new peer message, and every member needs that history. It fails in a stall, and after the head has closed. |
| A Merkle mountain range over all headers | About 30 hashes a proof. But its peaks are new state for checkpoints, and its nodes a new index for history. |
| One skip pointer in each header | The same new state, to know the hash that the next header needs. |
| **Landmarks: each header names the last multiple of 16, of 256, and so on** | Up to 16 headers a level, so about 60 at a billion rounds. A header then has 224 bytes more, and its hash two more calls of SHA-256. |

Landmarks follow from the header before, so nothing else is stored, and any archive can give the proof. These figures are computed, and only landmarks were built.

## What else it took

- A lying member can simply not mention the amendment. So a wallet asks the ledger at its first check, and then every 3 s while it is busy.
- Members and `amend fetch` gave a manifest as soon as it was announced. Under the new rule its readers would believe nothing until the turn, or ever if the head closed first. Both now give the one in force.
- `wallet init --after ARCHIVE` compared only the number of the settled snapshot with the ledger's. It now compares the hash.
- Members needed no change: they fill in history from their own newest header down.

## Limits

- A reader that has an old manifest and cannot reach the ledger is only as safe as that manifest.
- Headers of versions 1 and 2 have no landmarks. A wallet walks them one by one, 512 to a request. A receipt cannot carry that, and verifies only with the manifest of its time.

## A statement's lines

A model tester found that only a statement's two ends were tied to the present members. Former members signed a copy of a round under another number, and the statement booked its payment twice, and verified.
Now each round must be an ancestor of the closing header, unless all who signed that have signed it too. Going by the member's manifest would not do, as it could make up a later one that has only the former members.
That first fix left the closing header to `--verify`, which a table never gets. So the command now ties both ends to a certificate of the present members itself.
