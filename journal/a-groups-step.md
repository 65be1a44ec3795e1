# One commit, or one trip to the watchtower, for each step

## The problem

A lone member syncs a light round's inputs while it checks and runs them. A group still ran the round first, and then committed it, with a second commit for its
certificate and a third for the holds. A watchtower's mark was the header's hash, so its trip also began only after the round had run.
With beats but neither change, 8 groups waited 25 / 80 ms (p50 / p99) where 8 lone members waited 10 / 19.

The least that a group can add is one trip to a follower and back for each step. On one machine that is about 0.2 ms of a step of 2 to 4.
But there the three nodes also share one disk, and each runs every round and writes its history.

## A group

The `Chosen` record is now an entry like any other. The `Round` that follows rides in the next step's entry as *verdicts*: its header, forged positions and short results.
The follower takes the parcels from the `Chosen` that it has, so nothing is sent, decoded or written twice.

That a log may end in a round that has not run gave five rules. We found each by asking where a signed round could vanish, or an unsigned one come back.

| Rule | Without it | Test |
|---|---|---|
| A new leader checks and runs that round before it greets a peer | It signs a second version | Mutant `lead-without-the-chosen-round` |
| It runs none whose chunks differ from their seals | It would run a liar's unsealed bytes | `a_new_leader_runs_no_committed_round_whose_chunks_are_false` |
| A follower runs it once it knows its certificate | With the leader dead and a peer closing on that round, nobody can pay the owners | Mutant `follow-without-the-chosen-round` |
| An image drops a `Chosen` that its leader lacks | A later leader revives a version that its predecessor has replaced | `an_image_leaves_a_follower_with_what_its_leader_has_chosen_and_nothing_else` |
| A deposed leader logs its held round at once | It would reach the log after the next leader's version, and replace that | None of its own |

Our first plan for an image was "go back to the leader's last round, then log its `Chosen`". A follower that already had that round would drop it first, and a power cut
between the two records would lose what a majority had. So a `Chosen` that a logged round fulfils counts as known, and the order is the other way round.

The design allowed for logging signatures unchecked, with followers checking each certificate before use. The step checks them before it logs, so that rule has no work left.
A follower still verifies the certificate that it would contest with. It used to do that, and run small rounds, before it started the write that its leader was waiting for. It now writes first.

## A watchtower

The mark is now the hash of the version, the header before, the seals and the events, and leaves with the last certificate in one contact. The watchtower itself is unchanged.
Rounds of versions 1 and 2 keep the header's hash, so old marks bind as before.

An early mark has a trap. A liar can send chunks that differ from its seal, lose its link, and seal the round anew. A second mark for one number is a doubt, which costs a
fee and a wait for finality. So the chunks are hashed before the mark leaves (mutant `mark-false-chunks`).

## Tests whose mechanism went

`a_round_that_a_deposed_leader_ran_gives_way_to_the_one_that_was_logged` needed a round that ran and was never committed, so the leader now loses its followers before the payment.
`a_new_leader_signs_what_its_log_holds_whatever_peers_offer_it` now runs twice: before the verdicts are committed, and after.
