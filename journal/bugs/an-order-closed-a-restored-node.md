# `close --yes` closed a restored node on its old snapshot

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** A node was restored while its only peer was gone. `close --yes` printed one line and went on, and a saved payment was lost.

**Cause.** The node obeyed any order. The command's warning came after every restart too, so it told nobody anything.

**Fix.** A node refuses a plain order if it is unvouched or replaced, or has had no recent view of the ledger since its start, as it cannot know the members until then. The order must name the lowest snapshot that it accepts.
The refusal has the node's own number, the command, and a `curl` call for whoever has an earlier release's command.

**Options and wrong guesses.** A check in the command alone would leave out the API's callers. A bare `--force` asks the operator to check nothing.

**Cost.** A script that closes a restarted node while a peer is away must add `--least-snapshot`.

**Tests.** `a_node_that_has_not_heard_its_peer_closes_only_on_a_named_snapshot` on processes, and the mutant `obey-any-close`.
