# A leaver said to ask again for its archive, for ever

**Found by** a model tester, on real processes. 0.8.0 wrote that archive, so this came with our fix for former keys' histories.

**How it showed.** A firm left, another joined, and the ledger later got a newer header. `archive save` at the leaver waited 20 s, wrote nothing, and said "ask again". Statements failed alike.

**Cause.** With the newest manifest, all of the leaver's rounds are by former keys, so the reader wants the headers that tie them to a certificate of the present members. The leaver never gets those.

**Fix.** The reader now says so, and names what works: a present member, or the old manifest with no ledger. The tester's script asks for an archive from the first command, so it still fails.

We did not go by the old manifest whenever a member says that it has left. Leaked former keys can sign any chain, and their holder would say just that. Only the operator knows that the node is its own.

**Cost.** An upgrade step.

**Test.** `a_leaver_that_cannot_tie_its_history_to_the_present_members_says_how_to_get_it`.
