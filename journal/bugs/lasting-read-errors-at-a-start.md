# Read errors that lasted over 10 s at a start lost a payment

**Found by** a model tester, on real processes, who tried [the earlier fixes](more-passing-read-errors.md).

**How it showed.** A lone node's sound folder gave EIO until a peer on an older backup had greeted it. They saved a second chain, which undid a payment of 900,000. A `pending` transfer in the unread log was gone too.

**Cause.** After 10 s a start counted what it could not read as lost. It set the segment aside, vouched for its peer's older chain, and signed that.

**Fix.** A lone node's start goes on waiting for a segment that gives errors. It waits for its kit too, unless its log is whole, has a certificate, and is in no doubt.
Until then it has no link to a peer and does not write to its log, and the early guard contests and settles with what can be read. It logs an error each minute, and SIGTERM stops it. A group's node [waits too, since later](a-start-without-its-log.md).

| Other option | Verdict |
|---|---|
| Start halted, on an empty stand-in | Its greeting would vouch for the peer's backup, and errors that pass would still need a restart. |
| Go on once every peer has been heard | That is the bug: no peer may have what the file has. |
| Go on if a watchtower is listed | It has the certificate, but no `pending` transfer. |

**Cost.** A bad block in the newest segment now keeps a lone node from starting, where it was mended from peers. The head stalls, and the API is down, until the operator gives the file up. Only the operator can know that it will never be read again.

**Tests.** `a_payment_outlasts_a_start_with_no_kit_and_a_log_that_gives_errors` and `a_payment_outlasts_a_start_with_no_log_and_a_kit_that_gives_errors`.
The second was expected to fail, and asked for the balance in a head that saved on. No node has that state, so it now asks that no second chain is saved, and that the node ends up with the kit's certificate.
`a_node_takes_up_a_kit_that_it_could_not_read_at_its_start_with_no_close` now waits for the error in the log, as there is no status by then.
So does `a_node_that_could_not_read_its_folder_keeps_its_kit_and_contests_once_it_can`.

**Left as it was.** If the folder did not open for an error that is not damage, the node started halted. [That lost a payment too](a-start-without-its-log.md).
