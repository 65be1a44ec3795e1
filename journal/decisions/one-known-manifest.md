# One type for the manifests that a process knows

**Problem.** A node's core, its shell, a watchtower and a wallet each had a cell with the rule "take it if it is newer". A cell held one manifest, so it could not say whether that was in force, only announced, or only a file in the settings. Model testers showed the results on real processes: a dropped proposal barred every later amendment, and a store got a manifest that never came into force.

**Options.**

| | Why not, or why |
|---|---|
| One manifest with a flag for its source | A joiner's file can be ahead of the announced one, which is ahead of the one in force. All three are needed at once |
| Count the settings' manifest as in force | That is the dropped proposal's bug |
| Ignore the settings' manifest until it is proven | A reader with no ledger would believe keys that its operator knows to be replaced |
| `KnownManifest`, with the one in force, the proven one and the given one | Chosen. It is pure, so the simulator runs it, and each process wraps it in its own lock or channel |

A given manifest is dropped by any proven one that contradicts it, also of a lower edition, as it can then never come into force. A proof by certificate must therefore start from `trusted`, or former keys could displace the operator's file.
