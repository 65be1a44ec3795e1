# Can a peer use the holds on a close?

A model read [the holds](deciding-a-close.md) for ways in which a lying or absent peer could block an exit for good, or cause a loss. It found none against an operator's order. This was a reading and one script, and no test on real processes.

**The order.** `Request::Close` asks only for fuel, and `exit` needs no node. Contests and settlements pass no hold. So a hold can only put off the close that a member starts by itself.

| Hold | Can a peer begin it? | Can a peer keep it up? |
|---|---|---|
| `unvouched`, by the disk | No. | Yes, by staying away. [No watchtower vouches](../bugs/a-bypassed-watchtower-vouched.md). |
| `unvouched`, behind a certificate | Only with the member's own signature on a round that its log lacks, so after a loss of data. A liar can keep such a certificate, and show it later. A watchtower's marks cover that. | Yes, likewise. |
| `unvouched`, two nodes lost or a group that has just grown | No. Only mates' reports count. | Yes, until the leader has heard it once. |
| `replaced` | Only with a proof that a later process with the member's key has signed against this one. A group's nodes sign none against each other. | Yes, as a restart turns it into a doubt that only peers end. |
| `loading`, `postponed` | No. | No. |
| Grace after a start or an outage | No. | No. All graces in a stall share one logged bound. |
| A mate's turn | Yes, by answering only followers. | For 20 blocks past the limit at most. |
| The count itself | It ends when the work is done, so only by saving it. | A peer can slow each round to just under the limit. The operator can leave. |

**So** an absent peer blocks the unattended exit for good only after a fault or a move of the member's own, and status then names the hold. Closing there could undo saved payments.

**Money.** No hold lets a member sign more. A node in doubt gives its watchtower the certificate that it has, and holds nothing until it has heard every peer. A peer that vouches falsely gains only if no honest peer and no watchtower has the newer certificate, which the promises exclude.

**One lead** was later shown and fixed: [a restart forgot a watchtower's word of a close](../bugs/a-restart-forgot-the-watchtowers-word.md).

**Test.** `no_hold_keeps_the_last_member_from_leaving_on_its_operators_order`. Random worlds now also postpone a group's close, and check each `Close` that it offers.
With the mutant `forget-a-postponement`, that check first fired at about the 1,900th seed with groups, so random worlds seldom need it. `the_world_notices_a_group_that_closes_within_its_postponement` makes it fire at once.
