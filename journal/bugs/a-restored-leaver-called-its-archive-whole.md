# A restored leaver called a short archive whole

**Found by** a model tester, on real processes.

**How it showed.** A firm left, and its disk was then restored from an earlier backup. `archive save` wrote up to the backup, and said that the archive "ends where all agreed". It lacked a payment, and the status showed nothing missing.

**Cause.** Both went by the firm having left, and not by what the node holds.

**Fix.** If the node's last saved header is from before the agreement, the command and the status's `history.troubles` say that its records stop short, at which snapshot, and where the rest is.

**Not done.** The node still fills nothing in. The members no longer link to it, and its store's folder serves as an archive as it is.

**Cost.** A leaver's status reads a few headers.

**Test.** `a_leaver_on_a_backup_from_before_the_agreement_says_that_its_records_stop_short`.
