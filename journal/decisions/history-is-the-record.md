# A wallet whose journal cannot make it pay twice

**Problem.** The wallet had paid an id twice in every version, and each fix added a rule
([old journals](old-wallet-journals.md), [gaps](wallet-gaps.md)). Independent checks of 0.4.0 found three more ways:

- A frozen wallet woke after a copy had paid, took `input_spent` as proof that its transfer was dead, and signed again.
- An operator's list for a gap in history was wrong.
- One flipped bit in a batch's sequence number made the store skip that batch in silence.

All three took the journal for the record. Now history is the record. The wallet sweeps its accounts, reads what they paid, and
spends only what it swept. The choices below were reasoned, and then tested in the simulator. The only rival that was run is 0.4.0.

## One answer to every surprise

A rejection, an expiry, another spender, money in an empty account and the head's settlement all do the same: forget every open
transfer, sweep, and read. That costs a round or two where signing again cost one. In return no signed transfer is stored, no
member's `rejected` is believed, and a restart is the same code as a conflict.

| Choice | Instead of | Why |
|---|---|---|
| List all accounts before sweeping any | Each account by itself | Two wallets could each end up with one account. With the barrier that would need a cycle in time. |
| Read history before the sweep too | Only after it | A long read would stop the other wallet while this one could not yet pay. A command finds a paid id with no sweep. |
| New money comes from the feed | Listings each second, as before | A listing cannot tell change from a stranger's payment, and 0.4.0 needed a set of "newer" entries for that race. |
| Only a wallet that has been paying gives way | Any that sees another's sweep | Two that start together would both stop. It can still happen, as in 1 of 60,000 seeds, and a partner then takes over. |
| A standby asks its partner over HTTP | A heartbeat in the head | An idle head writes nothing. A wrong guess costs only a sweep. |
| Payments with no id keep the old path | The engine for every `pay` | A casual payment would merge the whole account and read all its history. |

## A cache that proves it is whole

A cache with a current cursor and a missing row pays twice, so absence must be checked, not only content.

| Option | Why not |
|---|---|
| Mend the one flaw in the store | It was the third found: a lost table and an unchecked manifest came before. |
| A log of our own, indexed in memory | Memory would grow with the ids. |
| A digest for each bucket, checked at first use | A start would be quick, but under load every bucket is used at once. [Commands](a-commands-cost.md) use buckets. |

So one row holds the sum of all rows' hashes, and a start reads them all. Pending orders cannot be read again from anywhere, so they
have a file of their own in which each commit stands twice.

All 46,328 single-bit flips of a small journal's files were tried (`every_flipped_bit_is_survived_and_hides_no_payment`), and none hid a payment.

**A wrong guess.** The scan was expected to find all damage. A flip in a filter block passes it and fails the first look-up, so the
wallet would have started and stopped for ever. Such an error now leaves a note, and the next start sets the cache aside.

## What needs no history

With `created_at` alone, a wallet that was merely stopped for longer than history is kept would refuse all callers who send none.
So the cache notes all spendable entries at a quiet moment. If they are all still there, nobody has swept or paid. This also
carries a 0.4.0 journal over pruned history. That was tried with both releases on a head that had pruned 63 snapshots: the newest
journal went on with no `created_at`, and a backup refused the id that it lacked.

One risk is left: a 0.4.0 journal cannot be checked for the skipped batch. All remaining history is read again, so only an id whose
history was pruned too could be lost. Commands made no marks in 0.4.0, so `pay --id` ignores history that went before the upgrade.

## What the simulator found

Up to three engines share accounts against a model of a head, which runs about 2,000 seeds a second on four threads. Simulated members
were not tried; the tests with processes cover the real ones. 60,000 seeds of its first version passed after one fix.

- After a crash the cache could have a withdrawal and lack the memory to follow it, so it never became final. 15 of the first 846 seeds showed it.
- Removing "another spender's transfer starts a sweep" was expected to pay twice. It does not, as dead entries pay nothing. It only
  makes the balance false, which the end of a seed now checks.
- Spending new money alone pays twice only if it lands between another wallet's listing and its sweep. That took 19,017 seeds to meet,
  and 178 once deposits were aimed there.
- It missed that ids which ended with the head's settlement were told once and then forgotten. The independent checker found that. The
  simulator had only ever sent orders again, and now also looks them up.

## What it costs

Three members, one account, on a busy 32-core machine (load 44 to 55). 0.4.0 had link-time optimisation, and the new build had none.

| | 0.4.0 | Now |
|---|---|---|
| Saved of 5,000 a second, three runs of 15 s | 4,974, 4,969, 4,975 | 4,984, 4,972, 4,984 |
| Their p50, ms | 23, 18, 20 | 16, 12, 17 |
| Their p99, ms | 62, 52, 53 | 505, 43, 68 |
| CPU for each payment, µs | 175 to 202 | 208 to 233 |
| Saved of 20,000 a second | 16,265 | 18,592 |
| Journal for 425,000 ids, MB | 72 | 121 |
| After a kill, until it listens and until it pays, s | 0.30, 0.33 | 0.75, 3.9 |
| `pay --id`, median of 11, ms | 30 | 51 |

The 505 ms came once, in the first run, and its cause is not known. Most of the 3.9 s went on reading five seconds of history again, so
the cursor is now saved each second; that was not measured again.
