# Expired parts that a settlement needs never reached the store

**Found by** a model tester, on real processes. A quiet head had made no checkpoint for longer than `keep_days`. Its member then added a store, or its store came back from a long outage. The status showed no trouble, but with the disks gone `claim --archive` paid an outside owner 0 of 777.

**Cause.** Such parts stayed on the disk, but in a list of their own, which neither the uploader nor the audit read.

**Options.**

| Option | Verdict |
|---|---|
| Let nothing after the ledger's checkpoint expire | It removes that list, but a quiet head would then ignore `keep_days`. |
| Teach uploading, auditing, salvaging and filling in about the list | Four more special cases. |
| Let such a part expire only while the store has it | Chosen. One that the store lacks or loses comes back as an ordinary part. |

Our first draft would have filled the disk in an outage. Only an expiry made the node send the ledger a newer header, and nothing now expired until it had. The limit itself now asks for that header.

**Cost.** While the store is away, history can be served for longer than `keep_days`. Expired parts that only a volume lists are still not audited, but a head with volumes is busy, and soon has a newer checkpoint.

**Tests.** `held_back.rs`, of which the first two failed before the fix.
