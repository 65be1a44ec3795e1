# Two seeds of the heads, each at a node's start

**Found by** a model, in a sweep at `cb650bcc`.

## `unknown` for bytes that are no transfer

In seed 3750000026, a node with an empty disk took such bytes, and learnt that it was exposed before it answered. An exposed member turns each final answer into `unknown`, as others may sign without it. It did so for `malformed` too, which no snapshot can change, so a client would resend those bytes for nothing.
That answer now passes. The test is `a_flaw_in_the_bytes_is_told_although_the_member_has_just_become_exposed`. A story with a restored leaver never hit the moment between the two.

## A close that seemed late

In seed 3500000867, a stall's close came 13 blocks past a limit of 17, with blocks of 250 ms. The node had started at 13.51 s beside a stuck gateway, and could vote from 13.75 s. It closed exactly 13 s after that.

That is the [grace after an outage](../../docs/internals/protocol.md), which the jump from the stuck tip to the true one begins. The node is right to give it: a ledger that stood still looks the same, and its peers may then be waiting to reconnect. The simulator allowed the grace only after a jump between two true answers, or a first one that came late.
It now also does after a jump from a stale answer to a process's first true one. The seed had shifted by then, so `a_start_that_sees_a_stuck_gateway_first_closes_after_the_grace_for_an_outage` retells it, and failed under the old check.
