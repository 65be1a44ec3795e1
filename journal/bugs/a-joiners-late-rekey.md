# A joiner's late `rekey` closed the head

**Found by** a model tester, reading the code.

**How it showed.** The joiner's node found another key on its account, and signed nothing at the turn.

**Cause.** Only those who stay looked for that, and only as they approved.

**Fix.** Every member looks, also among its `pending` transfers, and refuses such a transfer from then until the turn. That first fix missed one in an open round. So a member now proposes only once all that it took before its approval is saved, and it has looked again.

**Cost.** A joiner cannot replace those keys meanwhile. An approval of a join counts a round or two later.

**Tests.** `nobody_approves_a_joiner_whose_money_a_strange_key_could_spend`, and the mutant `propose-beside-a-rekey`.
