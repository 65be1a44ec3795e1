# The list of ended ids skipped those of a late address

**Found by** a model tester, reading the code. A scripted story confirmed it.

**How it showed.** A reader had followed `/v1/payments`. The wallet was then told of a former address, whose ids joined the list at their own snapshots, and the reader never got them.
An account that is added with ids in its history does the same, and so does a partner that lists more addresses.

**Cause.** A cursor was one place in a list that can grow behind it.

**Fix.** The cursor names the addresses that the wallet listed, and the snapshot at which its reader began. The journal notes the first snapshot in which each address ended an id.
If that is behind the cursor, for an address that it does not name, the reply is 409, with a cursor to read again from. A wallet that has not read that far yet leaves the cursor as it is.

A model tester then showed that an address which has only swept back to another brings in that one's verdicts. Such a sweep now counts as its first ending.

| Option | Verdict |
|---|---|
| List such ids last | Wallets would differ in their order, and a cursor would fit only one journal. |
| Go back with no error | A reader that trusts its cursor would get ids twice. |
| Give only that address's ids | The record of an unpaid id does not say which address ended it. |
| One hash of all addresses | It is short, but cannot tell a new key from a late one, so every change of key would send readers back. |

**Cost.** Up to 9 characters for each address. A journal of 0.6.0 does not know first endings, so there a late address sends a reader back to where it began.
A cursor of 0.6.0 is taken to have had the addresses that are listed at its first use.

**Tests.** `a_reader_of_ended_ids_is_sent_back_only_for_an_address_that_ended_some_behind_it`, on real processes, and the one in `crates/wallet/src/ended.rs`.
