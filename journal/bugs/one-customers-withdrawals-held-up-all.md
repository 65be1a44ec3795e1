# One customer's withdrawals held up everyone's

**Found by** a model tester, reading the code, and then shown in the simulator.

**Cause.** The head's 64 places went to withdrawals by arrival. They allow about 800 an hour, so a customer with 60,000 tiny ones could keep the firm's waiting for three days.

**Fix.** Addresses take turns (`rota.rs`). A withdrawal gets its turn when it arrives: one place after its address's last, or after the one that was last paid. A hundred bulk ones count as one place.

**Options.** Picking among addresses when signing does not work, as the head takes only the first few and the rest are signed anew, so the same addresses would lead each time. A limit for each customer would refuse orders that are fine.

**Cost.** An address's backlog now shares the places with later withdrawals of other addresses. Turns are not stored, so a restart begins a new round.

**Test.** `one_addresss_backlog_of_withdrawals_holds_up_no_other_address`. Its mutant goes by arrival, and fails.
