# Two promises that a stay breaks

**Open.** A model that checked the promises found both. They were first written into the docs as limits, which was wrong: 0.9.0 promised more, so they are bugs. Neither loses money or gives a false answer.

## No outcome after `pending`

A member that is left out says `unknown` for all that it has not seen saved, also for what it had called `pending`. It does so because a stayer may still save the transfer, so `head_settled` would be false.

That reason covers only a transfer whose inputs all belong to stayers. Most of a left-out member's transfers spend its own money or an outside owner's, and the stay has paid that out. No life can save those, so they could be rejected as `owner_left`, as stayers already do.

| Way | Trouble |
|---|---|
| Reject what spends a paid-out entry, and the chains behind it | Not built yet. The answer is masked as it leaves the member, where its bytes are no longer known. Three paths lead there, and a wallet must take the rejection of its link. |
| Ask a stayer for the rest | A left-out firm is given nothing of the next life, on purpose. |
| Let no transfer from before a stay be saved after it | Stayers' waiting payments would then fail too. |

**Test.** `a_firm_that_is_left_out_ends_a_pending_transfer_of_money_that_was_paid_out` is expected to fail.

## A late close

A close is paid within the window and 2 blocks. But a stayer's node signs the stay in the window's last 26 blocks, and that signature cannot be recalled. If its operator then orders a close, the stay may land first.
The node must wait until that is final, and then close the new life, which makes the window and 39 blocks in all.

Only the ledger can stop a signed stay. A fix needs an operation by which a stayer takes its signature back, and a node that closes the new life before it is final. [The design](../decisions/the-stay.md#what-a-second-model-tester-changed) weighed the first, and neither is built.

**Test.** `a_close_that_takes_a_signed_stay_back_is_paid_as_soon_as_any_other` is expected to fail. The test beside it holds the node to the 39 blocks.
