# A read error passed for a missing file

**Found by** a model tester, on real processes. After a `rekey`, one read error on the journal's `accounts` made a wallet take up another address, and write that over the file. Four read errors on an earlier head's archive made its history "gone" until a restart, so a paid id could be cancelled as `stopped`.

**Cause.** Each reader decided for itself what a failed read meant, and most took a default.

**Fix.** They all go through `Found`, which has no default.

| File | A read error | Damage |
|---|---|---|
| A wallet's `accounts` | Fails the start | Fails it if an address depends on the file, and is otherwise named in the status |
| Its `archives`, `manifests`, `seal` and `webhook.json` | Fails the start | As before |
| An earlier head's archive | Is asked again | Counts as gone, as before |
| The agreement on a release | Fails `stage` and `take-back`, which could have removed the agreed program. A node reads it again. | Logged. Peers send it again. |
| The log's records of amendments, closers, successions and retirements | | One that does not decode marks the log as damaged, and is named at the start |
| `upgraded-at` | Counts as round 0 for this run | Becomes round 0. The present round would have let limited tokens use plain cursors on more history. |

`Found` itself took a decoder's `io::Error` for the disk's, which would have had a damaged archive read again for ever.

**Cost.** A wallet whose disk errs at its start exits, where it ran on. One whose archive errs for good waits, and logs why.

**Tests.** `read_errors` in the wallet's crate, `a_record_that_does_not_decode_is_damage`, `nothing_is_taken_back_while_the_agreement_cannot_be_read` and `the_round_of_the_upgrade_is_never_moved_up`.
