# An old head key stayed in its group

Found by a model tester, on real processes.

**How it showed.** A group replaced a stolen head key. While one node was down, a process with only the old key linked under its name, before the turn. A hundred blocks later it still followed, and closed the head through the leader.

**Cause.** A mate's key was checked only in the handshake, and a turn dropped only links to peers.

**Fix.** A link remembers which keys proved it, and ends once none of them is the member's. Dropping all links at the turn would miss a handshake that is under way just then.

**Cost.** Honest links from before the new key was known end too, so a change of keys can cost one election.

**Test.** `a_process_with_only_the_old_key_is_put_out_at_the_turn`. It was written with the fix. The tester's script failed before it.
