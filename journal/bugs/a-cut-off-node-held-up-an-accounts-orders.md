# A group's cut-off node held up an account's orders

**Found by** a model tester, on real processes.

**How it showed.** The head was saving, and one node of a group in the wallet's `members` was cut off from its mates. An order that the account could not cover took 70 s to fail, and a covered one waited behind it. It had been 5 s.

**Cause.** [An earlier fix](a-rate-limit-counted-as-silence.md) waits for a node that says `stalled`. A cut-off node says that for as long as it is cut off, and was waited for although its mates had answered.

**Fix.** Once any node of a member has given its opinion, the others' errors are no excuse.

**Left.** The first refusal still takes its 5 s. A group whose listed nodes are all cut off is waited for as before.

**Test.** `a_node_has_no_excuse_once_its_mate_has_answered` has the rule. The whole story was shown only by a script, as it is one of timing.
