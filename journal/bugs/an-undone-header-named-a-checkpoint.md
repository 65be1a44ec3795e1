# An undone header named a checkpoint

**Found by** a sweep of the stays' simulator, in seeds 72495 and 80450 of about 8,600. After a stay, a group's node could not load its state, and said that damage had cut off rounds 1 to 11. It was never in a release.

**Cause.** The ledger's header H was 17, and named checkpoint 11. The lost firm alone had certificate 18, which named checkpoint 15, and the stayers were shown it too late to contest.
A log that was over its limit was then cut past 11, and that checkpoint went. The stay undid 18, so the new life's first header named 11 again.
A start goes back to the named checkpoint, as peers can catch up from no other. So it passed over checkpoint 15 and the sound log after it, and waited for rounds that everyone had cut.

**Harm.** No data was lost. But in a script in which every stayer was hit, the new life saved nothing more. After a close, every owner was paid exactly.

**Wrong guesses.** That it took a group, or an election at the stay: lone members fail alike. And that the node had no checkpoint to load.

| Option | Cost |
|---|---|
| Only the start changes: it takes any checkpoint up to H | If all stayers have dropped the named one, a stayer that then loses its disk has nothing to fetch, and no later checkpoint can be agreed without it. |
| Cut nothing during a close | A node can see the late certificate before it sees the close. |
| Only the cut changes | A new disk fetches the checkpoint that the undone certificate names. If every stayer has one, the new life never begins. |
| **Both** | The log is cut one exchange of holds later. |

**Fix.** The log is cut by the checkpoint that the newest *saved* header names, as no stay undoes that. While a member catches up, that is the header 64 below its newest certificate.
And in a later life, a start takes any checkpoint up to H for a named one.

**Tests.** `stayers_keep_the_checkpoint_that_the_ledgers_header_names` has the mutant `cut-the-log-by-an-unsaved-header`, and `new_disks_go_on_from_a_checkpoint_that_only_an_undone_certificate_names` has `go-back-to-the-ended-lifes-checkpoint`. Both failed before the fix.
