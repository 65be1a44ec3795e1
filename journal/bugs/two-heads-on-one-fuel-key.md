# Two new heads shared a fuel key unnoticed

**Found by** a model tester, on real processes.

**How it showed.** Both opened at once, and both said "Saving" on the same reserve.

**Cause.** A node asked the ledger only before its first start, when neither head was there.

**Fix.** Nodes and watchtowers ask every 10 blocks, and raise an alarm. They go on: a stall would close both heads at once, on the very reserve that is short. Two watchtowers with one key still go unnoticed, as their keys are in no manifest.

**Test.** `a_node_notices_a_later_head_with_its_fuel_key`.
