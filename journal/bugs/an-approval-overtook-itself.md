# An approval overtook itself

Found by the simulator, in seed 3750000083.

**How it showed.** A group's leader was paused for a quarter of a second, while one approval was given at a follower and then at the leader. The follower's caller was told that a later order had overtaken it, and that nothing was done. The member did propose that manifest.

**Cause.** [A later order voids an earlier one](an-order-overtook-a-later-one.md) only if the two differ. They were compared as values. A manifest carries its earlier ones, which are not in its bytes, so the copy that a mate passes on has none. It then differed from the leader's own copy.

**Fix.** Orders are compared by their bytes, which no link changes. The other comparisons of manifests in the member and the group are of hashes.

**Wrong guess.** We first suspected the dates, as the pause made the follower's reading of the leader's clock slow. They were right.

**Cost.** An order that arrives out of turn is encoded once more.

**Test.** `an_approval_that_is_given_at_two_nodes_does_not_overtake_itself`, with the mutant `tell-a-mates-copy-apart`. The simulator's check was right, and is unchanged.
