# A leader that had just woken refused a plain close

Found by the simulator, in seed 1000700357.

**How it showed.** A group's leader was stuck for 10 s. Its mates could elect no other, as one was being replaced. It woke, and refused a plain close in the same instant, asking for `--least-snapshot`. A mate that could vouch for it was running and in reach.

**Cause.** A plain close takes a mate as witness, and the mates had hung up on the silent leader. A woken leader usually learns of a later term, and then waits for a route as any follower does. This one still led, so its own member got the order before any link was back.

**Fix.** A leader keeps a plain close back while no mate that has started has spoken lately. It can commit nothing then anyway. The order goes on when a mate is back or the lead is lost, and at the latest after the usual 2.5 s.

**Wrong guess.** That the check was wrong to count the replacement among a group's first three processes. The replacement only kept the mates from electing, and a cut between them does the same. The check is unchanged.

**Options.** Waiting whenever there is no witness would also delay a group whose nodes are in touch and have not heard a peer. At the deadline that would depose a sound leader.

**Cost.** A leader whose mates are really gone refuses up to 2.5 s later. An order to stay has no such deadline, and is not kept back.

**Tests.** `a_leader_that_wakes_with_no_links_waits_for_a_mate_and_takes_a_plain_order`, with the mutant `refuse-a-close-before-a-mate-is-back`, and `it_refuses_at_the_deadline_if_no_mate_comes_back`.
