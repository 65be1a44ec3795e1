# The checker had no ledger for its twin's clients

**Found by** the lead, a model, when the whole suite failed once on a busy machine.

**How it showed.** `test_promises_hold_under_faults` ended with a `KeyError` in the checker itself.

**Cause.** Commands now get the ledger's URL by the node that they ask. The twin, a second process with a member's keys, has no link of its own. It runs so briefly that a command seldom picks it. Our first guess, a race with a joiner's links, was wrong.

**Fix.** A command at the twin asks the ledger directly. No check has changed.

**Test.** That test, which reaches the case only by chance.
