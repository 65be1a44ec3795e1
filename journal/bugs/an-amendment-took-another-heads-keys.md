# An amendment took keys that serve another head

Found by a model tester, on real processes.

**How it showed.** A firm joined a second head with the card of its first. The proposal, its node's start and all approvals passed, so two heads counted on one reserve.

**Cause.** The check excused every head that had opened, so that its members could always start. A head that is amended has always opened.

**Fix.** Only a key that the ledger has for this very head is excused. Every approver now checks every new key, and not only its own. A proposal or an approval fails if the ledger does not answer:
both had dropped the warning. The running alarm follows a new fuel key, where it had watched the old one until a restart.

The first fix also counted announced manifests. A model tester saw that a stranger's head could then announce a firm's public card, and so bar its keys.

**Still open.** Two amendments that are both approved before either is in force can share a key. `two_amendments_that_are_approved_at_once_bring_no_key_into_both_heads` is expected to fail.
We reproduced that overlap on processes, and have found no fix yet. Until its turn, a manifest with a firm's key looks the same whether the firm or a stranger put it there. After the agreement, nothing may call an amendment off.
It is the case of two heads that open at once, which no release could see. Both nodes raised the alarm. Both then closed together, with all their peers gone, and each was paid in full.

**Cost.** Two questions to the ledger for each member, at each proposal and approval.

**Test.** `tests/processes/reused_keys.rs`.
