# Only the first address of a peer's name was dialled

**Found by** a model tester, reading the code.

**How it showed.** If a name's first address took the connection and hung up, as a group's follower does, the others were never tried. The link then rested on the peer's own dial.

**Cause.** Dialling stopped at the first address that connected, before the handshake.

**Fix.** It goes on to the next address until a handshake succeeds.

**Test.** `an_address_that_hangs_up_does_not_hide_the_next`.

A model developer found the same in the URLs of the ledger and of a watchtower, whose client also keeps to the first address that connects. A request that fails now moves later connections to the next address.
Taking turns at each connection would make half of them fail where the first address is the good one.
**Test.** `an_address_that_hangs_up_hides_the_next_for_one_attempt_only`.

## An address that hangs

**Found by** a model tester, reading the code. It was not shown on real processes, for want of a name with two addresses.

A question to the ledger drops a request that is slow, to try the next URL. A dropped request never failed, so a client that only asks questions could stay at an address that hangs. And a command gave up after one address.

**Fix.** A question that gets no answer at any URL passes over the addresses that it began with, and is repeated once for each further address.
Counting every dropped request was weighed, but that would move disputes off a good address that is only slow. Offers are not repeated, as a refusal must mean that no endpoint has the transfer.

**Test.** `a_question_tries_each_address_once_also_past_those_that_hang`. **Cost:** a ledger that is silent at every address takes that many times as long to be reported.

## An address that answers 502

**Found by** a model tester, on real processes. The first of a name's two gateways had lost the ledger. A node never tried the second, and a stale close won.

**Cause.** Any reply counted as a success of its address, also one that broke off after its header.

**Fix.** An error that is not in the ledger's own form, and a broken reply, pass over the address. A question is repeated after a 5xx. A watchtower's client passes over an address after any error.
A gateway may keep its connection open, and the HTTP client cannot be told to drop one. So for 30 s after such an error, a name with several addresses gets a new connection for each request.
Building the client anew was weighed, but that reads the authorities from a disk that may hang.

**Tests.** `a_gateway_with_no_ledger_hides_the_next_address_…` and `a_question_goes_on_past_a_gateway_…`, which failed first. The watchtower's part has none of its own.
**Cost:** those connections. A gateway that answers with an old tip is not passed over: give each its own URL.

Another model tester got past that with a maintenance page, and with errors in JSON. No form tells a gateway's word from the ledger's, so every failure now counts but 400 and 429: also a reply that is garbled, behind or another ledger's.
The two tests have those replies, and failed first. They no longer assert the first error's kind, as that differs.

## Two regressions of those fixes

A model tester found both, on real processes. One error on any connection made a node give up all its open ones, so it did not contest where no new one could be made.
And one error turned it to a dead address for good: each connection fell back to the good one 5 s late, which is a success, and too late for a lease with fast blocks.

**Fix.** Only the connections of the kind that got the reply are shunned, and only until a new one fails. The order goes by the address that really answered.
`an_open_connection_is_used_if_…` and `the_address_that_answers_comes_first_again` failed first, and the gateway's test checks the first error's kind again.
**Cost.** After an error, one connection can wait 5 s for a dead address. Errors that keep coming beside a second address that hangs can still delay saves while they last.

A watchtower's client now also passes over an address that answers its handshake with a page, and a command outlasts a slow look-up beside a URL that says 502. Only the tester's scripts show those two.
