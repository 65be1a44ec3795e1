# Receipts went by an announced manifest

**Found by** a model tester, in random runs on real processes. A firm had joined, or changed its head key, and its departure was announced. Fresh receipts for older payments were then "NOT valid", and stayed so if the head closed at that step.

**Cause.** A shortcut left out the proof of descent if the old signers included every member of the newest *known* manifest. The announced one lacked that firm again, but the one in force had it.

**Fix.** The shortcut now asks only whether the signers' edition is the newest. The manifest in force decides the rest. The cost is two more questions to the member for a receipt from before a departure.

**Test.** `old_receipts_verify_while_a_firm_with_new_keys_is_leaving`, seen to fail first.
