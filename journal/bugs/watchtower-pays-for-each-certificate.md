# A group's watchtower could be made to pay a contest in every block

**Found by** a model tester, reading the code.

**How it showed.** A leader passes on its best certificate also during a close, so a liar's stream of them reached the watchtower.

**Cause.** A watchtower counted every certificate as its member's own.

**Fix.** After a close it does so for the first new one. Later ones get the [three turns](one-turn-for-late-certificates.md).

**Test.** `a_watchtower_pays_for_no_stream_of_certificates_and_still_ends_on_the_last`.
