# An order whose reply was late was sent twice

Found by a model tester, on real processes, in the fix that opens a new connection beside a late one.

**How it showed.** With a reply 3 s late, one `group hand-over` gave two orders, and the lead went back. A held copy of `amend approve` arrived after a `take-back`, and the head was amended.

**Cause.** Every short request was repeated after 2 s. With several URLs, release 0.8.0 had done the same after 250 ms.

**Fix.** Only a `GET`, or a request to the ledger, is repeated on a second connection. A hand-over, an approval, a take-back and a postponement go once, to one node. With several, a status
request first finds one that answers. Orders to close, end or retire still fail over, as nothing undoes them.

**Cost.** If that node fails in between, the command fails and its operator repeats it.

**Test.** `an_order_whose_reply_is_late_is_sent_once`.
