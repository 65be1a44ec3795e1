# An intermediate certificate expired with no warning

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** A watchtower's intermediate had 40 s left, and the metric said 365 days. At the next connection the head stalled.

**Cause.** Only the first certificate of a file, or of a handshake, was read.

**Fix.** The earliest end in the chain counts. The HTTP client reports only a server's own certificate, so the probe notes the chain in a verifier that then trusts nothing.
It sends no request, and can read a chain that has expired already, which the old probe could not.

A second model tester showed that a spare, expired issue of an intermediate then failed `node --check`. So each subject counts with its latest end.

**Test.** `an_intermediate_that_ends_first_is_reported_in_a_file_and_at_a_server`.
