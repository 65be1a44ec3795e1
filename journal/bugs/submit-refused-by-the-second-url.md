# One call of `submit` was refused, and paid

**Found by** a model developer, reading the clients, and then shown on real processes.

**How it showed.** A client had two URLs, and the link to the first held its bytes back. The second refused the transfer as `input_missing`, and the call returned that. The link came back, and the transfer was saved.

**Cause.** A call goes on to the next node, and returned that node's answer as if it were the call's. `refused` says that a submission had no effect, and the caller had made only one.

**Fix.** In all three clients, `submit` says `unknown` in place of a refusal that can pass, if any of its tries got no answer. `bad_witness` and `too_large` stay, as they hold for every copy of those bytes.

| Weighed | Verdict |
|---|---|
| Sending to one node only | Programs that rely on `submit` to pass a dead node would break |
| Not counting a connection that was never made | It would need a test of each HTTP library's errors. `unknown` asks for the same resend, and the next call starts at the node that answered |
| The same in `deliver` | Its result is already "undecided", and the refusal's reason is what a person needs |

**Cost.** The one call that leaves a node does not show the refusal's code.

**Test.** `a_submission_is_not_refused_if_another_node_may_have_taken_it`, in each client.
