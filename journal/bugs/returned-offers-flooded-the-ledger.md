# Listing returned offers called the ledger with no turn

Found by a model fixer, checking the node's routes against the rule that no caller holds up others.

**How it showed.** After a settlement, each list of offers asked the ledger for its time, which takes a connection and up to 1 MiB of blocks. One `read` token could have as many such calls open as it had requests.

**Cause.** That route was added without the turn that the others take.

**Fix.** It takes one. Under such a flood, that token's lists lack `returned_ms` after 3 s, as they do when the ledger is away.

**Test.** `a_tokens_questions_reach_the_ledger_a_few_at_a_time`.
