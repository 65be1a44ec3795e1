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

## What sharing one machine costs, and what the design does

We went through that list of stages, and **nothing that we built lowered the wait by more than the noise**. Pairs are p50 / p99 in ms, for 8 members at 20,000/s.

The benchmark shares a host's cores out among its nodes. So a lone member had `cores = 4`, and a leader `cores = 1`, with no thread to help it check. Its `run` stage took 2.3 ms
in place of 0.6, which we had put down to followers. They no longer count in the stages, and `scripts/measure-groups` gives every node 4.

| On quiet Zen 3 cores, with that handicap | Three runs in turn | With no shared disk |
|---|---|---|
| Lone members | 9.1 / 15.7, 9.5 / 15.3, 8.0 / 13.6 | 8.4 / 13.1 |
| Groups | 24.7 / 42.1, 30.0 / 71.6, 24.4 / 43.6 | 26.3 / 45.5 |
| Groups that send before they write, with followers that rest | 25.1 / 42.9, 25.7 / 45.9, 23.6 / 40.3 | 27.5 / 49.1, 21.6 / 35.1 |

The last column kept the data in memory, and made each sync last 0.7 ms. The next table is from single runs of 3 s with equal threads, on Zen 5 cores that other work shared.

| Stage, in ms | 8 lone | 8 groups | 3 lone | 3 groups | Whose cost |
|---|---|---|---|---|---|
| The node's own sync | 0.6, 0.9 | 2.0, 1.6 | 0.45 | 1.05 | Sharing. The code and the bytes are a lone member's, but one disk takes three times the logs: 850 MB/s for 8 groups. |
| From there to the signature | 0.03, 0.04 | 0.44, 0.50 | 0.03 | 0.26 | The design: the trip to a follower. |
| Gathering beats, and checking votes | 0.6, 0.8 | 1.6, 1.3 | 0.29 | 0.70 | Both. It is the spread of the rows above, and 24 nodes keep 24 of 32 virtual cores busy. |
| The step | 1.2, 1.7 | 4.0, 3.4 | 0.77 | 2.01 | |
| The wait | 4.8 / 10.2, 6.7 / 16.4 | 14.8 / 49.0, 12.5 / 30.4 | 3.2 / 42.4 | 8.1 / 13.8 | |

So the trip is about a fifth of what a group adds here. By itself it would make a step 1.3 times as long. That is arithmetic: no run has had a machine for each node.

| Tried | Result | Kept |
|---|---|---|
| A follower only writes, and does all else every 15 ms (`1c565991`) | As in the first table; every 50 ms, 23.0 / 36.5. It still took 11 µs a transfer, and its feeds would trail. | No |
| Two followers commit without the leader's sync (`969a8830`) | 22.2 / 37.0 against 25.7 / 45.9, but with 3 groups 8.3 / 24.6 against 8.1 / 13.8. History and checkpoints would need a second notion of durable. | No |
| Two open rounds (the same commit) | 143 / 265, with over twice the writes | No |
| Records wait for the next round's inputs (`058b0f1e`) | A trace on a busy machine had shown two commits in many steps. Counted on a calmer one, a round takes 1.00 syncs with or without this. | No |
| Pinning each leader to two cores, and each follower to one | 27 / 171 against 15 / 49 | No |
| A follower acknowledges before its member works | Not timed by itself. It is one line. | Yes |
| "Talk to the watchtower on the thread that votes" | Medians of 3.7, 3.5 and 3.0 against 3.0, 3.3 and 3.2, for 2 members on busy cores | No |

## What is left

1. Measure with a machine for each node.
2. Write less. A node wrote 35 MB/s for 6.4 MB/s of transfers in these short runs, and a group pays for that three times.
3. A watchtower checks a certificate before it starts its sync. Doing both at once needs a vault that can tell an unchecked certificate after a crash.
4. Time the switches of `2c18c90b`, which were built and never run: a higher threshold for relaying, followers that rest, and one follower that gets its entries in bundles.
5. Find out whether groups became slower between `325add29` and `124d40e5`. The ranges of their three runs overlap.

## Tests whose mechanism went

`a_round_that_a_deposed_leader_ran_gives_way_to_the_one_that_was_logged` needed a round that ran and was never committed, so the leader now loses its followers before the payment.
`a_new_leader_signs_what_its_log_holds_whatever_peers_offer_it` now runs twice: before the verdicts are committed, and after.
