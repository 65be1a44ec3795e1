# Reading every round by default

0.6.0 read only the rounds that a member named, and audited them against the entries that it swept. [That leaves money that is linked to none of those](believing-members.md),
and nothing audited incoming payments at all. Reading every round is the only proof that none is left out, so it is now the default. This replaces that entry's choice.

| Question | Answer | Rejected |
|---|---|---|
| Who decides? | Each member is the firm's own or not, and each page says what it rests on. | One switch for the wallet: its second member is often another firm's. |
| Many accounts? | Runs of rounds are scanned once for all addresses, and only their movements are kept (`verifier/scans.rs`). The engine, the route and the webhook share them. | One cursor for all in the engine: journals have one for each address, and none may be rewound. |
| Where does it start? | At the bookmark. Up to `since` the member's index is read, so a wrong `since` does no harm at an honest member. One that the head has not reached is ignored. | Skipping those rounds: a `since` left over from another key would pay ids again. |
| One `since` for an account's keys? | No. Raising it for a new key would uncover the old one's history, so formers have their own. | |
| What is too long? | Over five minutes, at the best pace of the last few replies, up to a certified snapshot. | A fixed count of transfers: links differ a hundredfold. |
| And then? | A command stops. The service refuses new ids, and reads on. | Exiting: a slow or lying member could keep it down. |
| A listing that does not fit? | If every round was read, that is a lie, and nothing is read again. | The old answer, to read from the start: a liar could cost a wallet weeks. |
| A member that pretends the head stands still? | Every five seconds an account's feed asks another. | Requiring the newest certificate that any member shows: a liar can hold one that is never saved. |

**Cost.** A wallet or command with no `own` member downloads all of the head's traffic, 2 µs and 400 bytes a transfer. Nothing was timed again.

**What is left.** What 0.6.0 read is not read again. An [unlisted address](../bugs/strangers-and-unlisted-formers.md) is read on the member's word once its history would take over 30 s.
