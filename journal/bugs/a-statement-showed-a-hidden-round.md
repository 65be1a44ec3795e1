# A statement showed a payment that was never saved

**Found by** a model tester, on real processes.

**How it showed.** A member had its peer sign a round that paid 5,000, and kept its own signature back. The head settled without that round. The member then served it, and `statement --ledger` booked the income. `archive save` took the same rounds.

**Cause.** Both commands checked certificates, and took `saved` from the member's status. They asked the ledger about a settlement only if the member admitted to one.

**Fix.** One function, `require_saved` in the crate `reconcile`, wants every member's hold, a certificate 64 rounds later, or the ledger's settlement. It refuses anything above a settlement, and a ledger that is given is always asked.
A statement calls it for its closing snapshot, also at one's own member. An archive keeps rounds in memory until they have passed it. A `last` certificate can be hidden like any other, so with no ledger it needs holds too.

**Options.** The wallet proves the same with a transfer's receipt or an account's record. The first needs a transfer, and the second needs every peer. So `--to NUMBER` would have failed after a deposit while a firm is down, which is when it is needed.
Members therefore serve `/v1/snapshots/{number}/receipt`, which is a receipt with no transfer in it. At a member with 0.8.0, the commands use an account's record.

**Cost.** One more request for a statement, and for each batch of `archive save --follow`. A ledger that is given and is down fails the command.

**Not mended.** `statement --verify` says that the snapshots were signed, and not that they were saved, as a statement's file has no holds. A receipt shows that for a line.

**Tests,** in `tests/processes/false_records.rs`: `a_certificate_alone_puts_no_payment_in_a_statement_or_an_archive` and `the_ledger_is_asked_about_a_settlement_of_which_the_member_says_nothing`, which both failed before,
and `a_snapshot_with_no_transfer_is_proven_while_a_firm_is_down`.
