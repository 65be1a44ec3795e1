# Strangers halted a standby through an unused account

**Found by** a model tester, on real processes. It came with [the rule on crowds](a-crowd-hid-the-old-key.md).

**How it showed.** 65 strangers swept to an empty account of a running pair. The payer went on. After a failover, every account of the standby refused new ids.
One stranger whose history was gone did harm too: the standby took that for a gap.

**Cause.** Only a wallet's own sweep counted as using an account, and a standby makes none.

**Fix.** A standby also uses an account from the moment that it has read its feed to the end, past a service's sweep. The journal keeps that snapshot.

**Cost.** Nothing proves the end of a feed to a standby. A member that feigns an earlier one makes a forgotten key count as late: its ids are still refused, unless it is behind a crowd or every member says that its history is gone.
`an_id_is_paid_once_although_a_standby_was_shown_an_early_end_of_a_feed` has the crowd, and is expected to fail.

**Tests.** `a_crowd_at_an_unused_account_stops_no_other_at_a_standby`, and the two after it.
