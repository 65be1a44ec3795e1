# A withdrawal to the stolen key

**Found by** a model tester, with an account whose key is its own owner. After the change of key, a pending withdrawal with no `to` was paid to the old key, and a resend of a paid one was a `conflict`.

**Cause.** "The owner" became an address when the order was taken.

**Fix.** A request with no payee stays one (`Action::PayOwner`), and matches an order that paid the owner of that time. A pending withdrawal to an owner that has been replaced is cancelled,
also when a standby with the old key hands it over.

| Option | Verdict |
|---|---|
| Send it to the new owner | Journals do not say whether the caller named the old one. If so, that is a payment that nobody ordered. |
| Hold it | It would never end. |
| Cancel it | Chosen. It is final and true, and costs the caller a new id. |

**Test.** `no_withdrawal_goes_to_a_replaced_owner_and_one_that_did_is_still_the_same_order`.
