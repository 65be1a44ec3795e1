# A cut-off node that was quick hid a sound one that was slow

A model tester's script for a shared Python client sometimes failed on a busy machine. A model then found two causes by reading the code.

**How it showed.** One delivery took over 5 s while one of two nodes was cut off. With a scripted node that needs 600 ms, it never ended.

**Cause.** `deliver` gave the sound node 400 ms, took the other's `unknown`, and began again with the same 400 ms. Python also left the cut-off node only after its pause, so other threads went there meanwhile.

**Fix.** In Python and TypeScript, the wait doubles after each round in which a node was given up. Python leaves before it pauses. Rust keeps a slow request running, and was not changed.

**Cost.** A delivery that has failed several times is slower to leave a frozen node.

**Tests.** "A cut-off node that is quick does not hide a sound one that is slow", in both libraries.
