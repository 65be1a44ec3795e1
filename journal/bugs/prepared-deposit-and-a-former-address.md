# A prepared deposit was sent although a former address had used its id

**Found by** a model tester, on real processes.

**How it showed.** A file was prepared with `--former` and held up. The old key then deposited under that id, and `send` deposited again. Preparing after the old key's deposit wrote a file that could be neither signed nor sent.

**Cause.** `send` looked only for the file's own tag, and the file did not name the former addresses.

**Fix.** The file has each former address with the id's tag there, and one function asks the ledger for all of them, before every offer. `--prepare` fails, and says why, if a former address has made the deposit.

**Cost.** An earlier release cannot sign such a file.

**Test.** `a_prepared_deposit_is_not_sent_once_a_former_address_has_used_its_id`.

## The old key used the id while the offer was on its way

**Found by** a model developer, reading the code. Both deposits were credited, as the look-up and the offer were two calls.

**Fix.** The offer names each former address with its tag, and the ledger checks those under the lock that admits it. Extra witnesses were dropped: they name no payer, so a stranger who guesses an id could block it.

**Cost.** A query parameter, and a scan of the queue for each pair. So the ledger takes 16, and any more are only looked up before.
An old key that deposits *after* the new one is told of no link to it. That is the known issue of keys that nothing links.

**Test.** `an_id_is_deposited_once_although_the_old_key_uses_it_during_a_send`. It waited in vain for a second deposit, and now waits for the refusal and checks the balance.
