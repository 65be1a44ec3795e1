# Statements and archives took a member's word

**Found by:** A model tester, on real processes.

**How it showed:** A false settlement cut an archive short, or added 1,000,000 of returns. Hidden rounds left lines out. All verified, and the manifest was ignored.

**Cause:** The status, the manifest, the returned offers and the list of rounds were believed.

**Fix:** Only the ledger or a `last` certificate shows a settlement. A statement needs its head named, and reads every round unless the member is the firm's own.

**Other options and wrong guesses:** No header states an account's balance, so nothing short of every round shows that none is hidden. Where history is gone, the opening balance is still the member's word, and `basis` says so. So is its word that a period has no later snapshot.

**Cost:** Without `--own-member`, each statement reads the head's whole history.

**Tests:** `a_member_can_neither_hide_lines_nor_make_up_a_settlement`.
