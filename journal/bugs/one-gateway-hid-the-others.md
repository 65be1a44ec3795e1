# One gateway hid the others

**How it showed.** A running member was paid 0 of 1,000 after a stale close, though its ledger URL had a working gateway. Three set-ups did it on real
processes: the name moved to a standby while the old gateway kept its connections and said 502; round-robin DNS; and a gateway that said 429.

**Cause.** A URL was one endpoint, with a rotating index into its addresses and three kinds of connection. Each of three earlier patches added a
rule for when to move the index on. A kept connection never saw the new address, a rotating answer cancelled the rotating index, and 429 was
on a list of statuses that were "the same everywhere". All of this lived in the HTTP shell, so the simulator, which gave each node one URL, never ran it.

**Rule.** Each address is an endpoint, with connections pinned to it. Nothing chooses between gateways for a dispute: all get it.
`Lookout` already knew how to judge several URLs, and now judges addresses. The one choice that is left, which four addresses to poll, is `Roster`,
which has no I/O and which the simulator runs.

| Option | Verdict |
|---|---|
| A fourth rule for the index | Every failure that looks like an answer needs its own. A gateway that is merely stale has none. |
| Follow exactly what the last look-up listed | A name server that gives one address at a time would take the good one away every other block. |
| Follow the first four | Four bad addresses hide a fifth. |
| Keep an address while it works, and let the rest take turns | Chosen. With 12 addresses and blocks of 2 s, the last is reached in 6 blocks. |
| Send disputes only to the four | Built first, and wrong. A model tester showed `exit`, which sends no probes, losing behind four gateways that passed only reads. Offers hold no connection, so they now go to all. |

**Single questions.** They used to be cancelled after 250 ms and asked elsewhere, with a patience that doubled, so a slow link carried a reply many times.
Now the slow request stays, and the next endpoint is asked as well. My first design never asked an endpoint twice. But a follower that says 503 for a moment, beside a frozen
leader, would then cost 30 s, so one that has *failed* is asked again while another is still slow.

A command's offer used to go to one endpoint, so that a refusal was certain. It now moves on too, and a refusal counts only when no other copy can still land.

**Slow names.** A look-up used to run inside a connection's 10 s, and three commands had a wrapper to outlast it. It now comes before the call's deadline starts, for all.

**Catching up** made the same mistake as the questions, for mates only: it forgot its requests to them. That exception is gone, and a mate's link now tells the member that a reply is arriving.

**A cost that I feared.** A client for each address, and one for each probe, would load the system's authorities each time, on the thread that must not block.
So the TLS settings are made once for each URL.

**Tests.** `crates/ledger-net/tests/gateways.rs` uses real sockets and seven kinds of failure. The simulator draws `Fault::Gateway`, and fails without the rules `name-resolved-once`
and `address-keeps-its-place`. A mutant with room for one address was not caught, as the turns mend that too, so I removed it.
`a_command_waits_for_a_slow_name_server` and `a_mate_is_not_asked_again_for_a_reply_that_is_still_on_its_way` were expected to fail before.

**The wallet was left out at first.** With a name whose first address fails, three of its callers never got to the second. The client for another wallet and the webhook had no endpoints.
The link counted URLs to decide whether it could leave a member, so it stayed for ever at a lone member's gateway that answered reads and dropped transfers. It now counts addresses, and moves on when it leaves.
A post is not sent to a second address while the first is slow, as posts would then overtake each other. It moves on after a failure. After a quiet spell it waits up to 2 s for a look-up,
because a retired receiver may still say 200. A call to the partner has one deadline for all addresses, or two that hang would put off a take-over.
`tests/processes/wallet/names.rs` has the three cases. A fourth came later: a command asked the name server once, so it failed if that showed one address at a time, and a bad one first. A request that fails now has its names looked up again, once.
