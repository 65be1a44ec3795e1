# `configure`'s certificates had one subject

**Found by** a model reviewer. With two of them in one CA file, Python and Node.js could reach only one server.

**Cause.** OpenSSL finds a trusted certificate by subject and key id, and each had the library's default subject and no id. Our tests used only rustls, which tries them all.

**Fix.** Each subject has a hash of its key, and each certificate has a key id.

**Cost.** None. Certificates that exist are kept, so all but one of an old set must be made anew to share a file.

**Test.** `openssl_trusts_all_the_certificates_from_one_file`.
