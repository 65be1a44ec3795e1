# Naming whoever stops the head

## The problem

A member knew of a stall only through its own unanswered transfers, and its list of whom it waited for covered seals,
signatures and holds. A review found four ways round that, each of which left status at `saving` or named the wrong member:

| A peer | Effect |
|---|---|
| Streamed 100,000 empty transfers, and sealed none | They counted toward a limit on all lanes, so every member refused every client. |
| Never proposed a deposit or a checkpoint | Deposits stopped, and later all transfers. |
| Kept its signature from one member | That member could not hold, and everyone else blamed it. |
| Sealed its chunks into an old round | They left every limit, while their checks queued without bound: over 1 GB in the test. |

## Decisions

All were reasoned, and each has a scripted world in `crates/sim/tests/sim/stalls.rs`.

- **No limit is shared between lanes.** Each lane may have 6 MiB streamed, and its sender keeps the rest back. The old bound was
  96 MiB a lane, and relied on the shared limit to keep honest members far below it.
- **Tails and proposals are debts, though rounds go on without them.** The head may then be `stalled` while it saves. We chose
  that over a third condition, because both end in a close, and an operator must act the same way.
- **A height that lags** was first made a debt too. [That was not enough](../bugs/lagging-heights.md).
- **A debt is counted only at first hand.** We first meant to replace a member's name by the one that it says it waits for, which
  gives one culprit. But a liar would then name an honest member and drop off the list. So a peer's word only adds names, and starts no close.
- **Certificates are passed on**, after 0.2 s. We thought that passing on parts too would clear the last case in which an honest
  member is named beside the liar. It would not: a hold counts only on its own link, and a liar can simply drop one link. A third
  member cannot tell which of the two is at fault, so it names both.

## A second review

It found more ways to stop a head in an honest name. The scripts are in `crates/sim/tests/sim/framing.rs`, and the scheme `Framing`
tells 13 lies in random worlds, under traffic, and samples the honest members' status.

**Each debt has its own age.** Once *any* work was a second old, status listed whatever the newest round lacked. With an old ledger
event and rounds of 20 ms, that was an honest member in most samples. Now a seal is owed from when this member sealed, a signature
from when it ran the round, and a hold from when it had the certificate. Timing only the wait at the front would be simpler, but a liar
could then delay each of 64 open rounds by 0.9 s and never owe anything for a second.

Sweeps found two more cases. A round that waited 0.96 s for a height was no stall, but honest tails aged behind it. So a debt that began
under an open round is listed only 0.5 s after that round is saved. And a deposit that a liar had ignored had one deadline for all peers, so an
honest one that saw it lapse a moment earlier was named at once. Each peer now has its own.

**Two versions of a seal.** Each honest member saw only that the other did not sign. They now show each other their seals when a
signature is 0.2 s overdue, and check signatures only where the seals differ.

| Option | Cost a round, 16 members | A liar gives one member a version with a false signature |
|---|---|---|
| Check each seal before running the round | 100 µs on the voter, ahead of every signature | That member refuses it and names the liar. The others name both. |
| Check them in the batch of header signatures | 32 µs | The round has run by then, so as below. |
| **Check on a mismatch** | None | That member names the liar. The others name both. |

Only the last was built. The costs are the measured ones of a batch of 15 signatures, and of 15 more in it. We expected the early check to be
needed, as a false signature leaves no proof. But it gives the liar only what it gets by sending that member no seal at all.

An honest member seals a round again after a restart, and a liar may have kept the first seal. So a seal's salt now depends on the process
and on when its lanes last started afresh, which a new term or a reload also does. Only two seals with one salt make a debt. With two salts,
their author is named beside the member that does not sign: a liar can feign a restart, and nobody can tell.

**Fencing.** A process halted when shown any later start signed by its key. One start with a clock a year ahead gave a liar that for a year.
Now the later process signs the earlier one's start time and random nonce, so both were alive at once. Signing the nonce alone would not do:
a liar could show a process its own nonce with an earlier time. The proof waits at the peer until the earlier process dials again.

**Two processes that take turns.** One seed in 100,000 had two live processes with one key, and the one with the later clock came back on a
new link after the other had sealed a round. Only a starting process took back its parcels, so this one sealed that round again and the head
stalled. Now any process takes back a parcel of a round that it has not sealed, and a greeting hands those back first. A liar can use this to
bring in a seal that it had hidden, which it could already do at each start. Starting a whole recovery on word of another process was the
other option; a liar could replay that word for ever.

That did not end the kind. The independent checker then stalled a head of 8 at 2,000/s (`--seed 70 --members 8 --crowd-per-s 2000 --seconds 0 --tower --object-store`).
By its logs, the old process dialled one peer again 9 ms after the new one had, before the proof of succession got there, and so displaced it. The new process still counted
that peer's greeting, and sealed a round of which the peer most likely had the old one's seal. Nothing saved was lost, but that honest peer was named.

Taking back had treated the symptom twice. The root is that a greeting says "this is all that I have of yours", and was not a promise to take no more. Two versions of a
round cannot be mended afterwards, as members have signed them.

| Option | Verdict |
|---|---|
| A peer refuses the process that it has just displaced, for a while | A guess at a time, and a partition outlasts it. (See below for what was right in it.) |
| A greeting counts only while its link is up | The new process learns late that its link is gone, and may have sealed by then. |
| A peer refuses a displaced process for good, with no proof | Needs no clock. But two that start together can each be refused somewhere, and a twin that dies at once shuts out the survivor. |
| Seal only while linked to every peer | With one member dead nobody seals, so nobody is owed a seal, and the debts name no one. |
| The peer holds back its greeting until the proof has come | Sound, but the greeting's bytes wait a round trip. |
| **The new process counts a greeting only once that peer has confirmed the proof** | Chosen. A link that the old process displaces first confirms nothing. It adds at most one round trip to a lone node's restart, and none to a group's failover. |

Writing down why that is enough showed two more holes. A peer asked for the proof once, so a link that broke then left the old process welcome. And it kept one proof, so a
process that slept through its twin's restart was welcome too. It now asks on every link, and keeps the last eight. Each of the three rules has a mutant, and a script in
`crates/sim/tests/sim/twins.rs` that stalls without it. 20,000 random hand-overs with cut and reset links passed.

We then wrote that only a wrong clock or a peer's restart could still do it. An independent reader reproduced three more ways within minutes: a peer that never met the old process,
a peer group that changed its leader (4 seeds of 60), and nine restarts. All are a peer with no proof. Keeping proofs on disk, or passing them on, would each mend only some.
But a peer needs no proof while it has a link to the later process, as that shows it to be alive. So an earlier process no longer displaces such a link, and the later one is asked for a proof.
The price: after a machine vanishes, a replacement whose clock dates its start before the old one's waits up to 20 s for the dead link to be given up.

What is left needs two live processes, a peer that has no proof, and that peer having lost its link to the later one, as when that one is paused and the other's clock is behind. No rule at that peer can help: it cannot
tell this from a restart with a mended clock. It needs no wrong clock: with a peer that never met the old process, and ten resets of the new one's link to it, 33 of 75 seeds stalled, and none without the resets.
Every proof now goes to every peer, once on each link, which [narrows that](../bugs/a-peer-with-no-proof.md) to an old process that gets there first.

The same reader found an older fault. A group's node keeps its start and nonce in every term, so a liar could get the leader to sign against a live mate, and halt that mate when it next led. Only the
youngest node was safe. A leader now signs only against a lone node, and checks the signature on that word. The simulator's liar had sent only backdated starts, and now sends true ones too.

**Reports.** Any report of trouble made the condition `stalled`, and so `/readyz` 503, while the head saved. Ignoring reports would hide a peer
that has lost its ledger from an idle head. Testing each with a round would close that head, as the round would stall. So a peer is believed
about itself, and two about their link, under their own names and until a round sealed since is saved.

**Fuel.** A member that has lost data owes the ledger a header, which the reserve does not pay for. Raising the reserve would stop members
that have exactly the old one at their upgrade. So one more fee is asked for, and not required.

**Greetings** of over 256 KiB travel as bulk data. `Synced` counts the parts that it hands back, or their author could seal those rounds
anew. Asking for only the missing parts would save bytes, but add a round trip to each failover.

## The read barrier

A process that has been replaced must not answer reads. It used to ask one peer, which may be the liar.

A node that hears one pong and one silence cannot tell "a peer is down" from "the honest peer has moved on to my successor".
So no rule keeps reads going through a peer's outage *and* is safe, unless something on the member's own side can vouch.
We chose the right answer: all peers must answer, or the member's watchtower or group. A lone node with no watchtower
therefore fails balance reads while any peer is silent, where it used to fail only once a round was left unsaved. Two
process tests relied on the old behaviour, and now stall the head by other means.
