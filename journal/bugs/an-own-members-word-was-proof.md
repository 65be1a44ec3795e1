# `--own-member` waived more proofs than the promises allow

**Found by** a model developer, reading the code.

**How it showed.** A member that called each saved transfer `spent` made one `pay 100 --own-member` pay 273,700. Such a member could also invent `saved`, a withdrawal's `final`, and offers that a settlement gave back.

**Cause.** The promises assume only that one's own member hides nothing, and only for income, statements and old memos. Each new proof in the commands had been given a way round under the same option. Many users set it for speed.

**Fix.** A payment's outcome and a withdrawal's `final` are proven at every member. Returned offers are worked out from the rounds that one's own member names. The option still waives this:

| On its word | Why that stays |
|---|---|
| The address of an entry that a payment with no id spends | The body that shows it may be in history that is gone. Release 0.8.0 took any member's word. |
| The rounds in which a party moved, and that no more are to come before a time | That is "hides nothing". |
| An opening balance, whose `basis` then says `member` | As in 0.8.0. |
| Returned offers, if its history starts late | No round shows the older ones, and the opening balance rests on the same word. |

**Cost.** One receipt for each payment with no id. At one's own member too, a rejection is checked against all history, and a close or a limited token's withdrawal needs `--ledger`.

**Test.** `a_saved_payment_that_is_called_rejected_is_not_made_again`, `a_payment_is_not_saved_on_the_word_of_ones_own_member`, `a_withdrawal_is_not_final_on_a_members_word` and `ones_own_member_cannot_add_to_what_the_settlement_gave_back`. Each fails without the fix.
