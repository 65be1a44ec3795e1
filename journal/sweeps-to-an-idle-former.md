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
