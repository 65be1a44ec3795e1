# One offer and a rollback kept the ledger from starting

**Found by** a model tester, who read what an offer leaves in the ledger's memory.

**How it showed.** Anyone offers a payment with `former_tags`, and then uses one of those tags. A rollback erases the first payment's input. The ledger runs on, and every later start fails with "it gives another block than before".

**Cause.** The former tags stayed on the queued transfer, and the journal has only the transfer. Since 0.10.0 they decided whether a stranded payment came back. So the running ledger forgot one that a replay mined.

**Fix.** Former tags are an argument of the offer's check, and are kept nowhere. Two more things could reach the ledger and not its journal, and no longer do:

- JSON can say more than a record, such as a manifest's `earlier` in a fork. A call now runs on what a replay will decode, and is refused if that fails.
- A block that was made after a failed read of the cache was still journaled. The ledger now stops first. This one has no test.

A journal that 0.10.0 wrote with such an event opens too. When a block comes out otherwise after a rollback has stranded payments, the replay tries leaving some out, the fewest first, until every block's hash fits. It gives up after 4,096 choices and that of leaving all out. It does not mend a fork with `earlier`, which only the operator can have sent.

We first meant to take the field out of the snapshot. That would have made every ledger rebuild its cache at the upgrade, so four empty bytes stay.

**Cost.** A replay copies the ledger's memory at each rollback that finds a tagged payment in the queue.

**Tests.** `the_journal_alone_gives_the_ledger_that_wrote_it` compares all of the ledger's memory after random calls. `payments_that_an_old_ledger_forgot_with_no_record_stay_out_of_its_chain` opens a journal of the released program.
