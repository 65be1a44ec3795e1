# A liar's list stood for an honest node's

**Found by** a model tester, on real processes, before any release had it. `pay --id` with `--url LIAR,HONEST` said that an account with 1,000,000 had nothing. A wallet that listed another firm's group with one lying node failed a covered order for good.

**Cause.** [The pages of a listing](a-long-listing-was-thrown-away.md) were kept by member, so that a group's nodes could go on from each other's cursors. But all URLs with commas between them count as one member, whoever runs them. The liar's finished list was handed back as each other node's opinion, with no request.

**Fix.** Pages are kept by node. The wrong guess was that nodes which are listed together trust each other.

**Cost.** After a change of node, a long listing starts again at the new one. Each node of another firm's group gives its own second opinion, so a long list is held once for each.

**Test.** `a_liars_list_is_not_taken_for_that_of_a_node_that_is_listed_with_it`, with a mutant.
