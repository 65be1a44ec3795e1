# A stranger halted a paying wallet through a former address

**Found by** a model tester, on real processes.

**How it showed.** A wallet took its `former` along to the next head, where that address never spends. One stranger swept to it, and as his history was gone, every account needed `created_at` for good. 65 stopped all new ids.

**Cause.** Sweeps count until an address first spends, and only those to a present address could count as late.

**Fix.** A sweep to a listed former address is late if the journal was using the account before it. If the account has spent and that address has not, a late sweep is only noted. It counts once the address spends.

| Option | Verdict |
|---|---|
| Only count them as late | A crowd would still stop an account that pays. |
| Ignore them once the account has spent | A forgotten key's ids would be paid again, after a sweep to a used address. |

**Cost.** A key that nobody listed goes unread, if it was swept to such an address, until that is swept too. A new journal cannot tell a late sweep, so it may need `no_other_former`, as for a new account.

**Tests.** `strangers_stop_no_account_through_a_former_address_that_has_never_spent`, and the one after it.

**A regression.** A model tester listed such a key later, on real processes, and its id was paid twice. The key stayed marked as late, as only those that had been read lost the mark, so its history that was gone counted as no gap.
A key that had been swept to an account with `no_other_former` did the same. Now every listed address loses the mark at the start. `a_key_that_is_listed_late_brings_in_the_gap_in_its_history` failed first.

**Still open.** Each of these has a test that is expected to fail.

- The cost above: `an_id_is_paid_once_although_its_key_was_swept_to_an_idle_former`.
- A start moves the mark of what the journal knows ahead of its feeds, so a sweep that came while it was stopped counts as early: `a_stranger_puts_no_id_in_doubt_through_the_idle_former_of_a_stopped_wallet`.
  A mark that never moves was considered, and not tried. Owners sweep a forgotten key just while the wallet is stopped, so it would trade this refusal for more ids that are paid twice.
