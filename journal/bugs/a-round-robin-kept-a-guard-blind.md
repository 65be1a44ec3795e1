# A round robin kept a guard blind

Found by a model tester, on real processes, in the fix for [a poll at a failed gateway](a-poll-stayed-at-a-failed-gateway.md).

**How it showed.** A balancer gave connections in turn to two gateways, of which one said 503. All 55 of a node's new connections went to that one. A stale close won, and the node was paid 0 of 1,000.

**Cause.** A blind poll opened one connection a block. A healthy guard also probes once a block, and goes on until it reaches the sound gateway. So the failed one was always next.

**Fix.** Scouts leave at random times, eight a block on average, so no rhythm of other callers can keep the sound gateway from them. Repeating only a scout that errs would not do,
as gateways also hang or show old tips. Eight whole views a block could fill a thin link, so a scout asks just for the tip, and fetches the view only if that is better.

Single questions had the same weakness. The survey that runs beside them every 10 s now tries up to 16 connections, and hands over the one that works. Every Rust client's pause between
new connections is random too. The Python and TypeScript libraries already reconnect after each failure, with random pauses. A dispute that fails goes out on the poll's connection.

**Cost.** While the ledger makes no blocks, each follower opens eight short connections a block, where it opened one. Leaving a failed gateway takes one more round trip.

**Test.** `a_poll_and_single_questions_find_the_one_sound_gateway_of_a_round_robin`.
