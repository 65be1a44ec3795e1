# A reused address was swept last, and its payments were not in the feed

**Found by** a model tester, on real processes. A model developer found the second fault below, reading the code.

**How it showed.** An account went from A to B and back. At the change to C, B was swept first. What customers paid to A between the two sweeps reached C, and was in no feed.

**Cause.** A's feed ended at the first sweep to C. A thief with both old keys can sweep from B back to A unnoticed, and later have payments to A credited that he takes back.

**Fix.** That does no harm if he cannot take them back. So the feed goes on over those payments that A sweeps to the present address before it spends in any other way. It stops before the first that is left behind.
A first try counted only the sweep's first transfer. It passed in the simulator and failed on real processes, as `sweep` moves entries one by one.

**A second fault.** The first sweep to C was taken from whichever feeds had been read. While a new journal's feed of B lagged, A's later sweep passed for the first, and for that moment the feed had a thief's payments.
A reused address now has no end until all the former ones are read that far.

**Still open.** If A spends between the two sweeps, as a wallet that still runs there does, its feed ends at the first. A thief who pays in, takes it back and then sweeps one unit writes the same history as
an owner who is paid, pays a supplier and sweeps the rest. No reader of history can credit the one and not the other. Payments after A's last spend did arrive, but a feed with holes would need a list of spans in each cursor, and was not built.

**Cost.** None in plain use.

**Tests.** `the_feed_has_what_a_reused_address_hands_over_after_another_was_swept_first`, on real processes, and `crates/sim/src/wallets/tests/reuses.rs`, with the known issue.
