# One commit, or one trip to the watchtower, for each step

## The problem

A lone member syncs a light round's inputs while it checks and runs them. A group still ran the round first, and then committed it, with a second commit for its
certificate and a third for the holds. A watchtower's mark was the header's hash, so its trip also began only after the round had run.
With beats but neither change, 8 groups waited 25 / 80 ms (p50 / p99) where 8 lone members waited 10 / 19.

The least that a group can add is one trip to a follower and back for each step. We guessed 0.2 ms for that on one machine, in a step of 2 to 4.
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
| A deposed leader logs its held round at once | It would reach the log after the next leader's version, and replace that | Mutant `hold-a-round-when-deposed` |

Our first plan for an image was "go back to the leader's last round, then log its `Chosen`". A follower that already had that round would drop it first, and a power cut
between the two records would lose what a majority had. So a `Chosen` that a logged round fulfils counts as known, and the order is the other way round.

The design allowed for logging signatures unchecked, with followers checking each certificate before use. The step checks them before it logs, so that rule has no work left.
A follower still verifies the certificate that it would contest with. It used to do that, and run small rounds, before it started the write that its leader was waiting for. It now writes first.

## A watchtower

The mark is now the hash of the version, the header before, the seals and the events, and leaves with the last certificate in one contact. The watchtower itself is unchanged.
Rounds of versions 1 and 2 keep the header's hash, so old marks bind as before.

An early mark has a trap. A liar can send chunks that differ from its seal, lose its link, and seal the round anew. A second mark for one number is a doubt, which costs a
fee and a wait for finality. So the chunks are hashed before the mark leaves (mutant `mark-false-chunks`).

## Results

Eight members at 20,000/s with 400,000 entries, on 32 quiet EPYC cores without AVX-512. Pairs are p50 / p99 in ms, from runs of 6 s, in turn.

| | Waits | A step |
|---|---|---|
| Lone members | 9.0 / 15.5, 9.7 / 16.4, 9.8 / 17.2 | 2.3 to 2.5 |
| With watchtowers | 13.0 / 20.9, 12.8 / 23.1, 13.2 / 22.9 | 3.6 to 3.7 |
| The same, marking after execution | 15.7 / 46.4 | 4.6 |
| Groups | 18.6 / 30.1, 21.1 / 41.0, 20.4 / 40.1 | 4.7 to 5.4 |
| The same, committing after execution | 25.1 / 48.1 | 7.5 |
| Groups of 0.7.0 | 26.6 / 49.7, 23.9 / 58.9, 25.7 / 283.9 | |
| Lone members of 0.7.0 | 11.8 / 26.8 | |

Watchtowers cost 1.33 to 1.41 times the p99, against a goal of 1.4. **Groups cost 1.9 to 2.5 times, so that goal is missed.** They got faster, but so did lone members.
What a follower gains by writing first was not measured apart.

| Stage, in ms | Lone | Groups | Our reading |
|---|---|---|---|
| Gathering the peers' beats | 0.9 | 1.6 to 1.9 | The slowest of eight commits |
| The node's own sync | 0.7 to 0.9 | 1.3 to 2.0 | 24 logs on one disk, which writes 600 MB/s in place of 240 |
| From there to the signature | 0.2 to 0.3 | 0.7 to 1.2 | The trip to a follower, at over twice our guess |

A slower step is also a larger one. The `run` stage reads about one step in a group. We take that to be followers, which run a round only once it is certified.

## What is left

1. Measure with a disk for each node. The shared one may explain two of those three rows, but that is not shown.
2. Let two followers' syncs commit an entry without the leader's, so that the slowest disk of three never counts.
3. Try two open rounds in a head with groups, which [gained before](group-speed.md).
4. A contact with the watchtower still passes through a network thread in each direction.

## Tests whose mechanism went

`a_round_that_a_deposed_leader_ran_gives_way_to_the_one_that_was_logged` needed a round that ran and was never committed, so the leader now loses its followers before the payment.
`a_new_leader_signs_what_its_log_holds_whatever_peers_offer_it` now runs twice: before the verdicts are committed, and after.
