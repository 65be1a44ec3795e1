# Only the first address of a peer's name was dialled

**Found by** a model tester, reading the code.

**How it showed.** If a name's first address took the connection and hung up, as a group's follower does, the others were never tried. The link then rested on the peer's own dial.

**Cause.** Dialling stopped at the first address that connected, before the handshake.

**Fix.** It goes on to the next address until a handshake succeeds.

**Test.** `an_address_that_hangs_up_does_not_hide_the_next`.

A model developer found the same in the URLs of the ledger and of a watchtower, whose client also keeps to the first address that connects. A request that fails now moves later connections to the next address.
Taking turns at each connection would make half of them fail where the first address is the good one. A command that makes a single request still fails, as with a URL that is down.
**Test.** `an_address_that_hangs_up_hides_the_next_for_one_attempt_only`.
