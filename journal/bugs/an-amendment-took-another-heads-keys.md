# An amendment took keys that serve another head

Found by a model tester, on real processes.

**How it showed.** A firm joined a second head with the card of its first. The proposal, its node's start and all approvals passed, so two heads counted on one reserve.

**Cause.** The check excused every head that had opened, so that its members could always start. A head that is amended has always opened.

**Fix.** Only a key that the ledger has for this very head is excused. Every approver now checks every new key, and not only its own. A proposal or an approval fails if the ledger does not answer:
both had dropped the warning. The running alarm follows a new fuel key, where it had watched the old one until a restart.

The first fix also counted announced manifests. A model tester saw that a stranger's head could then announce a firm's public card, and so bar its keys.

**Second fix.** Two amendments that were both approved before either was in force could still share a key. Until its turn, a manifest with a firm's key looks the same whether the firm or a stranger put it there.
So the keys themselves now say so: at an approval they sign a *pledge* to one head, and the ledger keeps only the first. A joiner pledges when a member calls it before approving. No rule of the contract reads pledges, so none can hold up an exit.

Pledges at first shared threads with readers of blocks, who kept out a joiner's, as a model tester showed. They have their own now (`a_pledge_is_answered_while_readers_have_all_their_threads`).

**Options not taken.** A transaction would make each approval wait 11 blocks, and would spend from a new key's reserve. A file beside the key misses copies. Freeing the keys at a take-back is unsafe, as a sealed round can still bring agreement.
A new head's keys are not pledged: a draft that never opens would hold its cards for ever. [Two that open at once](two-heads-on-one-fuel-key.md) raise the alarm.

**Cost.** Two questions to the ledger for each member, at each proposal and approval, and one synced record there for new keys. A joiner must reach the ledger while members approve. The keys of a dropped amendment serve no other head until the next one, or the settlement.

**Tests.** `tests/processes/reused_keys.rs` and `tests/processes/amending/shared_keys.rs`, whose first test failed before the second fix.
