# A passing read error at a node's start cost it the contest

**Found by** a model tester, on real processes.

**How it showed.** Reads failed for a node's first 2 s. It ran as if its folder were empty, replaced its sound kit with the ledger's old certificate, and did not contest. It was paid 0 of 900,000.

**Cause.** The log and the kit were read once, and any error in reading the kit was taken for damage.

**Fix.** While a window runs, every node reads its log and kit again, at most once a second, and takes a certificate that is higher than its best as its own. The early guard reads again too.
A kit that cannot be read is not replaced until it has been read, or has been set aside after a minute.

Reading again only after a start with errors would miss those in segments that were set aside, which are silent. Stopping once peers have vouched would trust those who close.
Only a higher certificate counts, as the log also has those that liars show one by one.

**Cost.** A scan of the newest segment about once a block, during a close only. [Three more sites](more-passing-read-errors.md) showed later.

**Test.** `a_node_that_could_not_read_its_folder_keeps_its_kit_and_contests_once_it_can`.

A model developer found a watchtower's version by reading the code. It read its vault again, but took the certificate only once it could also write. It now takes it first
(`a_watchtower_that_cannot_write_contests_with_a_vault_that_it_reads_late`).
