# An id that was called `stopped` was paid

**Open.** Seed 611401546 of the wallets' simulator found it, after the last change to the product. We have only read its trace, and have not tried it on real processes.

**What happens.** A thief pays under an id in a book of its own, and has the firm's book adopt that. The firm replaces its keys.
One wallet lacks the early history, so it doubts the thief's payment and tells the order's caller `stopped`. It writes no link for that, as the id seems to have ended. Another wallet does not count the thief's ending, takes the order as new, and pays it.

The id is paid only once. But a caller who trusts `stopped` and orders again under a new id pays twice. We have not found out why the two wallets differ on the thief's ending; the simulator's operator may have disowned the adoption between their readings.

**A likely fix.** A wallet tells `stopped` for an ending that an operator could still disown only once the firm's own book has a link that stops the id.

**Test.** `an_id_that_one_wallet_has_called_stopped…` is expected to fail.
