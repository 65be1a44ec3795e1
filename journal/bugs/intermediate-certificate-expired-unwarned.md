# An intermediate certificate expired with no warning

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** A watchtower's intermediate had 40 s left, and the metric said 365 days. At the next connection the head stalled.

**Cause.** Only the first certificate of a file, or of a handshake, was read.

**Fix.** The earliest end in the chain counts. The HTTP client reports only a server's own certificate, so the probe notes the chain in a verifier that then trusts nothing.
It sends no request, and can read a chain that has expired already, which the old probe could not.

A second model tester showed that a spare, expired issue of an intermediate then failed `node --check`. So each subject counts with its latest end.

**Test.** `an_intermediate_that_ends_first_is_reported_in_a_file_and_at_a_server`.

## Certificates that no client uses

"The earliest end in the chain" was still wrong. Authorities' bundles often end with a root, or with an old cross-certificate for it. When that had expired, `node --check` failed
and the metric paged, although every client connected. The rule now follows a client's path: from the server's certificate, issuer by issuer, to an authority in the CA file.

For a server's own file the clients' authorities are unknown, and a cross-certificate has the same shape as an upper intermediate. Two options were weighed.
The machine's own roots would settle public chains, but not a private authority's. So an upper link counts while it is valid, which gives the 21 days of warning, and once it has expired it only draws a warning.
If clients did need it, they fail loudly by then. The tests are in `crates/http/tests/expiry.rs`.

## A standby gateway's certificate

The probe took the first address of a name that answered. On real processes, with two gateways under one name and one day left on the second one's certificate, the node gave no warning.
That gateway would have failed just when it was needed. The probe now asks each address, and the earliest end counts. The test is `the_certificate_of_each_address_of_a_name_counts`.
