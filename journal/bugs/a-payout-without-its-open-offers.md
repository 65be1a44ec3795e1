# A statement's payout lacked the open offers

**Found by** a model tester, in plain use. An outside owner had 1000, of which 300 were reserved. A stay paid it 1000, and its wallet's statement said `paid_out` 700.

**Cause.** That line is the running balance, which leaves open offers out. After a settlement a node lists the offers that went back. Stayers have dropped them.

**Fix.** The statement's cursor also carries the sum of the open offers, and one line `returned` gives it back before the payout.

**Options.** A line for each offer would need the address's whole history again, in one request, and could never be given once some of that has expired.

**Cost.** A cursor of an earlier release lacks the sum, so its reader gets 409 at a stay, like one with no running balance.

**Test.** `an_outside_owners_statement_has_its_open_offers_in_the_payout`.
