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
