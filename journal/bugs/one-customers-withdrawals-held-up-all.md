# One customer's withdrawals held up everyone's

**Found by** a model tester, reading the code, and then shown in the simulator.

**Cause.** The head's 64 places went to withdrawals by arrival. They allow about 800 an hour, so a customer with 60,000 tiny ones could keep the firm's waiting for three days.

**Fix.** Addresses take turns (`rota.rs`). A withdrawal gets its turn when it arrives: one place after its address's last, or after the one that was last paid. A hundred bulk ones count as one place.

**Options.** Picking among addresses when signing does not work, as the head takes only the first few and the rest are signed anew, so the same addresses would lead each time. A limit for each customer would refuse orders that are fine.

A model tester broke the first try on real processes. A list took along an order from the far end of a backlog, and newcomers then got turns after that one. So a payment now moves the present turn on by no more than its share. `a_list_from_both_ends_of_a_backlog_puts_nobody_behind_that` shows it, with a mutant.

Another tester broke that fix. Orders that ended unpaid left a gap in their address's turns, which the present turn then never closed: after 1,000 had expired, the firm got 0 places and a newcomer 392. Now, once a block, each order gets the turn that it would get on arrival, if that is earlier.
Moving the present turn to each place's own would not mend a gap that opens while both wait. `withdrawals_that_end_unpaid_do_not_cost_their_address_its_next_turns` has both cases, with a mutant.

**Cost.** One pass over the pending withdrawals each block. An address's backlog now shares the places with later withdrawals of other addresses. Turns are not stored, so a restart begins a new round.

**Test.** `one_addresss_backlog_of_withdrawals_holds_up_no_other_address`. Its mutant goes by arrival, and fails.
