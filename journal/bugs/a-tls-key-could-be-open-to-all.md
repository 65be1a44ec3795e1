# A TLS key could be open to all

**Found by** a model tester: node, wallet and watchtower served with a key of mode 0666. The tester also saw `configure` write a gateway's key, in the path of the ledger's URL, into files that all can read.

**Cause.** The TLS library opened the key itself. `configure` looked only for a password.

**Fix.** The key is read as every other secret is. `configure` counts all that a URL hides from logs as a secret.

**Cost.** A service with such a key no longer starts, so its mode must be mended before the upgrade.

**Tests.** `a_tls_key_that_is_open_to_others_is_refused` and `a_key_in_the_path_of_the_ledgers_url_is_not_for_all_to_read`.
