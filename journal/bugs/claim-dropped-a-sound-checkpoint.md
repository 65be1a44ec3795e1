# `claim --data` dropped a sound checkpoint

**Found by** a model tester, on real processes. After an old kit had won, `claim` said that a whole folder with `keep_days` got "only as far as 0".

**Cause.** Such a node starts its log again, empty. `claim` took that for nothing being certified, and went back to the empty head, whose history had expired.

**Fix.** A checkpoint counts as certified, as it does for a node. `wallet move --data` shares that code. It costs nothing.

**Test.** `a_folder_with_a_limit_on_age_gives_the_final_state_after_an_old_kit_has_won`. It fails without the fix. Its first version did not, as a peer had sent the expired history again.
