# History that a peer or a follower had was called gone

**Found by** a model tester, on real processes, in a group where only one node kept history for good. A look-up there said `history_gone`, with the
transfer on its own disk. After a lost disk that node never got the old history back, though a peer had it all.

**Cause.** Every look-up was the leader's to answer. A follower filled in only from its mates, and took their word as final.

**Fix.** When the answer to a look-up, a receipt or a resend lacks history, the node with the oldest history is asked too. It gets the transfer's bytes, to find who spent its input. A final answer
replaces the first, as that needs no barrier, and any other replaces `history_gone`. We first sent only the id and took only final answers, and a tester
got `history_gone` for a double spend, and in an outage of the store (`nothing_is_called_gone_while_one_node_has_all_history`). With equal histories nobody is asked. A follower [calls](calls-to-peers.md) peers for what its mates lack.

**Tests.** `every_node_answers_from_the_history_of_the_one_that_keeps_most` and `a_follower_gets_from_a_peer_the_history_that_its_mates_have_let_go`. Each fails without its rule.
