# What leaves a member before its write is synced

A model developer read every place in `crates/head` that appends to the log, and what is sent after it. Nothing was run, and nothing was changed.

| What leaves | It waits for | Where |
|---|---|---|
| A signature | Its round, its marks, and the watchtower's mark | `Signing::sign_logged`, `Tower::lets_sign` |
| A hold | Its certificate and the best one, also at the watchtower | `Votes::hold` |
| `saved` | Its certificate, and then the full set of holds | `Votes::save`, `Holds::tell_logged` |
| `pending` | Its chunk | `Outcomes::tell_pending` |
| The refusal of a logged transfer | The record of its end | `Outcomes::answer_finished` |
| A word on the time | That word | `OwnWord::durable_ms` |
| `accepted`, for a close, an end or a postponement | All that was logged before | `Reads::accept` |
| A close | The decision | `Duties::run` |

`Rules` asserts the first two again on the way out. These do not wait:

| What | Does it matter? |
|---|---|
| `saved` and a close, once the log has failed or hangs | No. The certificate is on disk by then, and every member has held it. A member with such a log holds nothing new. |
| Answers after a final `Settle` | No. Nothing is offered again. |
| A seal | No. It is never logged by itself. Peers hand it back, and marks cover a liar that does not. |
| A group's word to peers that a node is retired | No. It is the operator's order, and is never taken back. If the node forgets it, a peer hands it back, so an order that was not confirmed may still take effect. |
| `Fenced`, before the proof of succession is logged | A peer that is killed within about a second forgets the proof, and the new process sends it again on its next link. If the old one dials first, that is [the open case](../bugs/a-peer-with-no-proof.md): a stall, and no loss. |
| `pending` for a resend on a restored backup | **It did.** [The resend now has a record of its own](../bugs/a-resend-rested-on-a-backups-record.md). |
