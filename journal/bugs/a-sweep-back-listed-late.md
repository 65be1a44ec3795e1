# A cancelled id was paid, as the sender of a sweep back was listed late

**Found by** a model tester, on real processes.

**How it showed.** An account went from A to B and back, an id was cancelled at A, and the account moved on to C. A wallet that had missed the cancellation started with only A as `former`, and was then told of B too. It paid the id.

**Cause.** While B was not listed, the sweep back did not count, so the cancellation passed for a thief's, and was dropped. Listing B changed that judgement, but nothing asked it again.

**Fix.** A verdict that follows a sweep back from an unlisted sender is kept apart, and its id is refused, as for any unlisted address. Listing the sender makes it an ending, without history. Disowning it frees the id.
The same judgement hid a service at A from commands, which is now noted with the sweep back. A reader of ended ids is sent back for such a sender.

| Option | Verdict |
|---|---|
| Read A's feed again when the list changes | That history may be gone, and the id would be paid until then. |
| Keep every verdict that is not believed | With no sweep back it can never become true, and a later gap would have it written again. |

**Cost.** A thief with a former key can make an id that he guesses wait for `not_former`. He could already take it, with a forged payment.

**Tests.** `a_cancelled_id_waits_until_the_sender_of_a_sweep_back_is_listed_and_then_stays_cancelled`, and the two after it.
