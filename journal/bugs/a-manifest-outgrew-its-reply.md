# After 89 amendments, commands could not read a manifest or an exit kit

**Found by** a model tester, on real processes with 16 members. `pay` and `balance` failed for good, and `exit --ask-node` got nothing from a sound node.

**Cause.** Both replies list every edition, at 12 KB each. The Rust client read at most 1 MiB of them.

**Fix.** Their bounds follow from the format's limits on editions, members and assets. The other replies that share the 1 MiB were built at their largest, and fit.

**Cost.** A lying member can send about 3.6 MB there.

**Test.** `crates/client/tests/largest_replies.rs`, through the real client.
