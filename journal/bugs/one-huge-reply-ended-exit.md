# One huge reply ended `exit` before it contested

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** `exit --ask-node` got 100 MB of JSON from a peer's node, ran out of memory, and never sent its contest.

**Cause.** The client read any reply whole, and a flattened field makes the JSON library buffer unknown ones at many times their size.

**Fix.** `read_reply` stops at a limit, and `client/src/sizes.rs` gives each route its own. A reply that is too long or does not parse counts against that node, so the next URL is asked.
The limit of `/v1/rounds` is some gigabytes, as honest members can have 64 full rounds under one certificate. `exit` never asks for those.

**Test.** `a_reply_past_its_routes_limit_is_not_read`.
