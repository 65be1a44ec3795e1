# A prepared deposit was sent although a former address had used its id

**Found by** a model tester, on real processes.

**How it showed.** A file was prepared with `--former` and held up. The old key then deposited under that id, and `send` deposited again. Preparing after the old key's deposit wrote a file that could be neither signed nor sent.

**Cause.** `send` looked only for the file's own tag, and the file did not name the former addresses.

**Fix.** The file has each former address with the id's tag there, and one function asks the ledger for all of them, before every offer. `--prepare` fails, and says why, if a former address has made the deposit.

**Cost.** An earlier release cannot sign such a file. The ledger does not know that two addresses are one payer's, so the old key must not be in use at the very moment of the send.

**Test.** `a_prepared_deposit_is_not_sent_once_a_former_address_has_used_its_id`.

**Still open.** `an_id_is_deposited_once_although_the_old_key_uses_it_during_a_send` holds up the new key's offer while the old key deposits, and both are credited. It is expected to fail.
