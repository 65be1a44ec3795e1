# A wiped member was never repaired

**Found by** a model tester, on real processes: each reply had 76 MB, over the limit, so it dropped the link.

**Cause.** A reply ended only at a certificate, which may be 64 full rounds on.

**Fix.** It ends after 4 MiB and one round, with the headers up to the certificate. Runs of over 128 rounds with no certificate are cut, so a liar cannot strip a log of them.

**Test.** `many_large_rounds_under_one_certificate_reach_a_new_disk_in_pieces`.

**Cost.** The source reads the later rounds again for each piece, to get their headers.
