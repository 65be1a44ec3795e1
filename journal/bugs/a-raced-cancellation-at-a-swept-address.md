# A cancellation was written at a swept address, and the id was paid later

**Found by** a model tester, on real processes.

**How it showed.** An address that had once been swept was in use again. An id was cancelled while its payment was on its way, and the wallet told `cancelled`. After the next change of key, a new journal paid it.

**Cause.** Verdicts are kept from [such an address](an-address-that-is-used-again.md), as they would pass for a thief's. The transfer that races a payment did not ask that.

**Fix.** There it carries no memo. If it wins, the verdict waits its turn like any other, and is written in another account.

**Cost.** One more round, at such an address only. With no other account that has money, the id stays `pending`, which is a known issue.

**Test.** `a_cancellation_that_beats_a_payment_at_a_swept_address_is_written_where_it_is_believed`.
