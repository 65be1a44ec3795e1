# Payrolls in a stall took 200 times their size

**Found by** a model tester, who froze one firm's watchtower while another sent 21 MiB of payrolls.

**How it showed.** Every member that had a transfer waiting grew to about 4 GiB, also one whose clients sent almost nothing. Under a limit of 2 GiB they aborted.

**Cause.** Before it logs a transfer, a member looks for the makers of its inputs in the uncertified rounds. That index had a copy of the maker for each output, and each copy had the ids of all its outputs.
The search for orphans had a like fault, though only a linear one: two keys and two lists for each logged input.

**Fix.** The index has the maker's place, and the maker is decoded again if it is wanted. The search for orphans sorts 16 bytes for each input.

**Cost.** None. The index still grows with the uncertified rounds, to between one and three times their size if all are payrolls.

**Tests.** Those in `crates/head/src/intake/logged/memory_tests.rs`, which measure the peak with the widest transfers.
