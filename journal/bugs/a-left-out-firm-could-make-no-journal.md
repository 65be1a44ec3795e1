# A left-out firm with no node could make no journal

**Found by** a model tester. At a stayer's node, plain `wallet init` failed, and so did the first start of a journal that the last release had moved.

**Cause.** Both asked the member for a record of the present. Stayers prove only records of their new life. The running wallet knew that, and read the record from history.

**Fix.** Both now ask as the running wallet does.

**Still open.** A wallet that was once moved, and has lost its journal too, gets no new one there: `init` checks its keys by records of the present.

**Cost.** That reads the head's whole history. A moved journal's start allows it only 10 s.

**Test.** `the_wallets_of_a_member_that_is_left_out_end_its_orders_at_any_node` makes a journal so. Only a fault script has run the moved one.
