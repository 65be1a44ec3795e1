# A look-up in the object store waited for peers

**Found by** a model tester, on real processes: with a peer down it failed as `stalled`, and began the countdown to closing an idle head.

**Cause.** History first says `not_here_yet` while it downloads. That is not final, so the look-up went behind the read barrier, and the server never got to ask again.

**Fix.** That answer is given at once while a download is under way. It claims nothing, so it needs no barrier.

**Test.** `a_stored_transfer_is_found_with_no_peer`, in `tests/processes`.
