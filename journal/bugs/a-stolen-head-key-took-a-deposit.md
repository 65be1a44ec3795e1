# A stolen head key took a deposit

**Found by** a model tester, on real processes.

**How it showed.** A thief had a member's node, but not its funds key. It opened a second head with that member's public card, and served it at the node's URL. The member's next `deposit`, which named no manifest, went there, and the thief took all 5,000.

**Cause.** A deposit to oneself needed no manifest if the member's listed the payer's funds key. But only head keys sign for a head.

**Fix.** That exception is gone. If nothing else names the head, `deposit` reads `manifest.json` in the current folder, so the steps for joining work as before.

**Options and wrong guesses.** The ledger could show whether a funds key is in just one open head. That fails before the true head opens, and after it ends.

**Cost.** In any other folder, `deposit` needs its head named.

**Test.** `no_command_signs_for_a_head_that_only_the_member_names`, whose new case failed before the fix.
