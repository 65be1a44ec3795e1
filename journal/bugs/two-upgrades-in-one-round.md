# Two upgrades and a lost disk within one round close the head

**Found by** a model tester, on real processes of 0.4.0, 0.5.0 and 0.6.0.

**Cause.** A round in which only some seals have version 1 got a version 1 header under 0.5.0, and a version 2 one under 0.6.0.

**Partial fix.** The round itself cannot show which release its peers signed it under, but their signatures can. A member that has all of them first runs such a round in version 1.
It logs that only if every signature fits, and otherwise loads its state again and takes version 2. A process tries this once, and only in a head that is still in version 1.

| Option | Verdict |
|---|---|
| Take 0.5.0's rule | It breaks a round left open under 0.6.0, which takes one fault fewer. |
| Go by any one peer's signature | A liar could give two honest members different versions, and each would name the other. |

**Cost.** One more load, if the peers ran the round under a later release.

**Test.** `a_member_that_first_runs_such_a_round_agrees_with_peers_that_ran_it_under_0_5`. It replaces one of that name which was expected to fail, and which gave the member no signatures.

**Still open.** A second model tester showed that the first one's case still closes the head. Our test had put the signatures in the peers' greetings.
But an upgrade restarts the peers, and a new process signs again only once it has caught up, so the member has run the round by then.
Waiting for them was not built. Members that all have yet to run the round would wait for each other, so it needs a time limit, which a slow peer would miss.
It also stays open if two members have yet to run the round, and a third ran it under 0.5.0. Nothing saved is lost in either case.
`a_member_agrees_with_restarted_peers_that_ran_such_a_round_under_0_5` and `a_member_agrees_with_the_only_peer_that_ran_such_a_round_under_0_5` are expected to fail.

## The seals do show it

The first verdict above was too quick. Seals of 0.6.0 and later have a salt that ends in `lag1`, and releases with different peer protocols never share a round's run.
So a round with such a seal was never run by 0.5.0, and takes the newest version among its seals. A round with none takes the oldest, as 0.5.0 gave it.
That needs no signatures, no waiting and no second load, so the trial is gone from the voter. A liar cannot hold a head in version 1 by it, as an honest member's next seal has version 3.
Both tests that were expected to fail now pass.

**What it costs.** A round that 0.4.0 and 0.5.0 sealed, which a member first ran under 0.6.0 or 0.7.0, and which is still open at the upgrade from there, now gets version 1 at the other members.
The head then stalls and closes, and nothing saved is lost. That takes three upgrades in one round, where the old case took two. Its seals are those of the old case, and signing both headers would break the rule of one signature a round.
`a_member_agrees_with_peers_that_first_ran_a_round_of_0_4_and_0_5_under_a_later_release` was expected to fail.

## The greetings show it

Both attempts looked for the answer in the wrong place. Signatures come too late, and seals cannot tell the two cases apart. But a member that ran the round has it in its log,
it greets its peers as soon as it has loaded that log, and nobody runs a round before every peer has greeted it. So the greeting now says up to which open round the sender has version 1 headers.
With no such word, a round takes the newest version among its seals, which is again the only rule in the format. `member/old_rounds.rs` has the rest.

We had turned down one peer's word, because a liar could give two honest members different versions. That still holds, but only for a round that has a version 1 seal and none of this release,
and it does no more than the liar could by withholding its signature. All the tests above now pass.
If two members ran the round under different releases, they had signed two headers before this release began, and no rule can join those.
