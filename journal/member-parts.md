# A member made of parts

## The problem

`Member` had 27 fields that every file could change, and 15 files did. Its life cycle was eleven flags spread over five
structs, and it asserted nothing. Whether a change was safe could only be told by reading all 5,000 lines. Four large
changes were about to land in it at once: marks, permanent history, groups, and judging transfers before they are streamed.
The simulator's mutants were patches with line numbers, so any move broke all of them, and each needed a build of its own.

## Options

None of these differ in speed, so they were weighed by reading, and only the chosen ones were built.

| Question | Options | Chosen, and why |
|---|---|---|
| How parts reach each other | One context struct with everything; messages between parts; explicit arguments | Arguments. A context is the old struct under another name. Messages would have put a poll's delay into every step, and hidden the order of stages, which is where the safety is. |
| The circle between jobs, effects and parts | Boxed closures with downcast results; a leaf folder of jobs | The folder. A wrong downcast fails at run time, and the job bodies needed no part's state anyway. |
| The phase | One flat enum; flags | An enum, but `Closing` carries whether the member is caught up: a closing member still loads and fetches, to pay pages. Halting stays beside it, as it can happen in any phase and ends none. |
| Telling the ledger's part of a new best certificate | A call from the votes; pulling it | Pulling, by a call that is safe to repeat. The push was one of the circles. |
| Mutants | Patches; `cargo-mutants`; named points in the source | Named points behind a test-only feature. `cargo-mutants` changes every line blindly, at a build each, and we want one mutant for each *rule*. |

## What it gave

- The rewrite was meant to change no behaviour, and the scripted worlds and 8,000 seeds passed on the first run, with the new assertions on.
- All mutants now run from one build, among the usual tests. A test fails if a named point has no test.
- The four changes then landed within half an hour of each other. Their conflicts were almost all in `member.rs` and `report.rs`.

Writing the transitions down showed two holes that no seed had found. A checkpoint download that finished after the head
had settled would have reloaded the state under a settled member. And a peer could reset its allowance of fetches by
making a new link. Both are closed.

## What is still not good

`member.rs` grew to 780 lines, as every event and stage has a few there. It is now split by events, stages and changes of
phase, but those files still share the whole member. Two macros stand in for
methods, because a method would borrow the whole member. Several calls take five or six arguments. That is the price of
seeing, at the call, all that a part can touch.
