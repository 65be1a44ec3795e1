# Staged upgrades

## The problem

The last three releases each changed the peer protocol. So a head stalled from the first firm's upgrade to the last's, and the firms had to agree on a time.

## How members agree

| Option | For | Against |
|---|---|---|
| Each release also speaks the protocol before it | No common moment | Two protocols in the code that votes, and each firm's restart still stalls the head. |
| Seals propose the release, and sealing stops 64 rounds after all do | The new release meets no open round | New fields in seals and headers. It needs a head that is saving, and a fix is wanted most when it is not. A node that was down still needs a frozen message, and a leader needs another to ask its mates. |
| **Only the frozen message** | Nothing in a round changes, and one rule serves peers, mates and latecomers | The new release may meet open rounds. |

The second was the plan, and only the third was built. A release must take up the open rounds of the one before in any case, for a node that is upgraded by hand after a crash.

A node with a staged program asks all members once a second, with a new nonce. All their signed answers are an *agreement*, which it stores and passes on.
Going over on the mere sight of a peer in the new release would be simpler. But one liar could then split the honest members for good.

A yes cannot be called back, so `take-back` first stops the yeses and then waits for those already given.

## How a process goes over

| Option | Why not |
|---|---|
| An API call names the program | An admin token could then run any code as the node. |
| Remember the operator's path | The file may change, and the service's sandbox may hide it. |
| Start the new process beside the old | Two processes for a supervisor that knows one, and one lock on the folder. |
| **Copy it into the data folder, and `exec` it** | |

Writing the agreement is the only durable step, so there is no state between two releases. The plan had the old process guard until the new one does.
With `exec` the gap is that of any restart. The case that matters is a program which passes its check and cannot start, so the installed one counts such starts and guards between them.

## What failed

A fault run killed one of a group's machines within a second of the switch. The other two then waited for it for ever, as nodes that start cannot tell their disks from old ones.
But an `exec` restores no disk. So the old program now leaves the position of its log in the environment, and a new one that finds its log there needs only one mate.

The first version ran any program in the folder whose name had its hash. A model reader saw that a backup which others can write would then give the keys away. The hash is now keyed.
That made a new fuel key disown the program, so a node now also names it under each key that it is given.

The running node's check failed with no message in every test. The child had inherited the variable by which a test network's processes die with their parent.

## Testing

A second build would double the time of the tests' build. So they copy the program, and alter the bytes that open each link. The two then refuse each other as two releases do.
That does not test a change of a stored format, which `tests/processes/upgrade/` does with real folders.

The simulator has no upgrades. To the core, one is a restart of all nodes at once, which it has.

## The stall

Three runs on a quiet machine, with 8 members, a million entries and 20,000 transfers a second. Each passed the audit.

| | 1 | 2 | 3 |
|---|---|---|---|
| p99 of the worst second, ms | 1,815 | 1,437 | 1,446 |
| Longest wait, ms | 3,289 | 3,140 | 3,072 |
| Refusals | 18,808 | 12,761 | 12,941 |

The aim was a stall under 3 s. The p99 shows that the head saves again well within that, but a few transfers took longer. The driver's retries, a second apart, may explain those.
Staging all eight on one machine raised the p99 to about 100 ms for four seconds.

## What is left

- The stall was a restart. Nodes now [hand their state over](handing-over-the-state.md).
- Wallet services are restarted by hand.
- A node that has not staged the release does not show that others have.
