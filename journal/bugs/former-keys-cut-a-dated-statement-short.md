# Former keys could cut a dated statement short

**Found by** a model tester, on real processes.

**How it showed.** A member with all head keys of an earlier manifest served a fork whose first snapshot was dated after `--to`. The statement closed on 5 for a true 5,005, and passed `--verify`.

**Cause.** Only the statement's two ends were tied to the present members. The headers whose times chose those ends were not.

**Fix.** Every header whose time is read must be signed by the present members, or lead to one that is. A dated statement asks for some more ancestors if its search reaches before a join or a change of keys. That cost was not measured.

**Test.** `former_members::cannot_make_up_history`, seen to fail with a statement that lacked the payment.
