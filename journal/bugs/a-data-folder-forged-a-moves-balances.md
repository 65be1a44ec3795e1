# Another member's data folder could forge a move's balances

**Found by** a model tester, reading the code. A developer's test then showed it on a real node's folder.

**How it showed.** In the folder's checkpoints, an entry was given to another account of the same owner. The rebuilt state had the forged entry, and the settled header still matched.

**Cause.** A header has only each owner's total. A store's checkpoint had to be named by a header, but a data folder's did not, though the error for a folder that falls short says to try another member's.

**Fix.** One rule for both: the checkpoint from which the replay starts must be named by a header that leads to the settled one. A newer one, which the members had yet to agree on, is left out.

**Cost.** A move may replay from one checkpoint further back.

**Test.** `a_data_folder_cannot_forge_the_final_state`, which failed before the fix.
