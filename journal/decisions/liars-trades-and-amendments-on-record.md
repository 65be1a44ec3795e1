# Liars, trades and amendments on record

[The last record](the-first-record-under-beats.md) had no lying member, no head of 16, no second asset, no swap or reservation, and no amendment that changed members or keys.
Someone who wrote none of the product taught [the checker](../../checker/README.md) all of those. They recorded what clients sent and got back under faults, read the changes since 0.7.0, and read the changed tests.

No record has a lost or wrong `saved`, a double spend, a stale read, half a swap or a wrong payout. Ten faults were found elsewhere. Reading found six of them, and among those the only loss.

## What was checked

The promises of the last record were checked as before. These checks are new, and each has a doctored record that it must catch.

| Promise | How the record was held against it |
|---|---|
| Each asset is conserved, and a swap moves both legs or neither | The replay keeps each asset's totals and each open offer, and compares them with headers, lists of offers and the ledger's payouts. |
| A wallet's offer, reservation or bulk withdrawal ends once, and as it says | Two firms trade three assets and the coin through their wallets, whose journals get lost. Each ending is compared with the chain. |
| An amendment loses nothing | Firms join, leave and replace their keys under load, and heads end at each step of that. Leavers must be paid exactly, and old receipts must verify. |
| One honest member is enough | A real member's links are rewritten with its own keys, in 11 ways. It also lies to wallets, and closes with a snapshot that it hid. |
| Archives, old balances and statements are true | Each is compared with the replay. |

## What was found

| Kind | Fault | Found by | Fixed in |
|---|---|---|---|
| Loss | A command without `--ledger` took an asset's decimals from a manifest that its member had made up, and paid 1,000 times the amount. | Reading | `c01002c2`, [journal](../bugs/a-made-up-manifest.md) |
| Wrong answer | An existing archive took a forged snapshot under such a manifest. | Reading | `c01002c2` |
| Wrong answer | `send` said that a prepared change of key was saved, under such a manifest. | Reading | `c01002c2` |
| Wrong answer | The receipts of a head that settled just before an amendment's turn were called not valid. | A record | `ab5714d1` |
| Wrong answer | A swap's price was shown as a sweep, or hidden, if its reference looked like an old wallet's memo. | Reading | `3350b2db` |
| Wrong answer | After a join, the former members signed an old round again under another number. A statement booked its payment twice, and `--verify` passed. After the first fix they could still forge its last snapshot. | Reading | `d3b88bc6`, `4c6ba670`, [journal](../bugs/former-members.md) |
| Security | A node ran any program that lay staged in its data folder, so a writable backup gave away its keys. | Reading | `6c41c836` |
| Stall | A group stayed down if one machine failed within a second of a staged upgrade's switch. | A record | `c0bfb9e5` |
| Stall | After a member replaced its fuel key, no upgrade could be staged, and one that was staged before was lost at a restart. It came with the fix for staged programs. | A record | `3be649d8` |
| Delay | If a head stalls at an amendment's turn, outside owners are paid 12 blocks late. | A record | The turn cleared the list by which a state undoes its last rounds' pages. It now joins its own round's item in that list. |

Four of them have one shape: a reader checks signatures with care, but not whose they should be. Random lies found none of those, because each needs several answers that fit together.

## The runs

All used the development profile, which has the assertions on, and shared four cores. So they show no speed.

Seven builds from `325add29` to `aa410478` had 35 records with 866,944 saved transfers, besides those that found the faults above. Four runs failed through the checker's own mistakes, which were mended.

**The final record** ran on `798e7187`, after the last change to the protocol.

| Head | Saved transfers | Violations |
|---|---|---|
| 3 lone members with trades and partner wallets: a join, new keys and a staged upgrade | 6,142 | 0 |
| 2 groups and a lone member, with a watchtower, power cuts and a stale close | 149,308 | 0 |
| 6 members, of which one lies, and at last fills its lane with false transfers | 62,855 | 1, see below |
| A group and two lone members, upgraded from 0.7.0 under load | 5,564 | 0 |
| 4 members with trades, rival wallets, an object store, damage and a full disk | 84,071 | 0 |
| 16 members | 5,291 | 0 |

The violation was that the liar's own node could not enforce the last four snapshots. The liar had cut that node off and signed without it, so the check was wrong.
It now excuses that one node from that moment, and the same record passes.

**A short record** followed on `5a38e4d9`, which has every fix above and the last changes to the wallet. Three runs with trades, amendments, a group and a liar saved 41,713 transfers, with no violation.

Of 161 reproductions of earlier bugs, 137 pass on `965f4313`, which has the same protocol. One of those now dates its order in the next head. The other 24 show nothing about this release.
Thirteen use `sweep`, which is gone, eight need builds that were not at hand, and three set up what was [changed on purpose](the-first-record-under-beats.md#the-runs).

**Not tried:** `wallet move` and successors, two liars together, 16 members with groups or amendments, more than about 2,000 transfers a second, and real machines or power cuts.

## Fuzzing

Six targets are new: `manifests`, `checkpoint`, `book`, `text`, `ledger_view` and `packed_frames`. The others learned trades, lists of withdrawals, excerpts and the log's new records.
`log` had failed on an empty input ever since beats, through its own sample, so nobody had run it.

Each of the 13 ran for 90 to 200 s, from 40,000 inputs for `packed_frames` to 25 million for `text`, and none crashed. That is short. Rounds that a peer packs with zstd are reached only as random bytes.

## Reading

I read votes, beats and holds, the ledger's contract, amendments, staged upgrades, lists of withdrawals, the wallet's checks of members and its writer threads, statements, and the groups' packed frames and earlier acknowledgement.
I found no signature, hold or answer that leaves before what backs it is durable.

## Changed tests

These verdicts come from reading the changes since `325add29`.

| Change | As strict as before? |
|---|---|
| Known issues that now pass: damaged rounds, the final round, pending children, an undated order | Yes. The stories of pending children now really replace a round. |
| `group_closes.rs` | Stricter: its mutants are back, and its window is tighter. |
| Receipts and certificates that only former members signed | Stricter, in all three languages. |
| The simulator's receipts after an amendment | **Looser, with cause.** They may verify under the first manifest, as the server adds the descent. Only tests with processes demand the newest. |
| The wallets' simulator's allowances | Most are tighter. **Two are looser:** a thief's payment may be shown under an id that had failed, and may give way to the true one. Both were first listed as limits, and are now [known issues](../../README.md#known-issues). |
| `next_heads.rs` | **Changed on purpose.** A new order in a next head needs a date, so a caller that sends none no longer works there. Two mutants moved from seeds to a story. |
| Disowning a sweep back | **The opposite ending, on purpose.** The id stays cancelled, which is the safe side. |
| The benchmark's audit, for a leaver | Yes. Its total is compared among the other owners'. |
| `staging.rs` | Yes. The assertion that went asked for a field that never existed. |
| The pinned image and the ledger's snapshot size | Yes, for the new format. |
| `b597d8da`: two scripts of groups | Yes. Both keep their assertions and their mutants. One now tries one seed, where it tried several. |
| Lists in the simulator's traffic | They shift the draws, so recorded seeds may no longer replay the fault that they were kept for. |
| `d85a242a`, `aa410478`: a restored disk, and a barred wallet | Yes. Each story now reaches what it is about. |
| A book's pages: the numbers of withdrawals | Yes. A list takes one number. |
| `0c07beff`: the benchmark's sample of balances | **Looser, with cause.** It skips accounts with open orders, so after an overload it may check few. |
| `e0650b97`: the liar with a low height | **Narrower, after a failure.** It had sent two seals for a round by accident. That looks like a restart, for which an honest member may be named too. The two lies together are no longer tried. |
| `124d40e5`, `b18023f3`: thieves in the wallets' simulator | **Looser.** An id whose first ending is hidden may give another reason for being unpaid. A look may show a thief's payment wherever the resend fails as `head_settled`. |
