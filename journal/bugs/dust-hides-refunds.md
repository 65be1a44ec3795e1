# Dust hid every later refund from the nodes

**Found by** a model tester, on real processes.

**How it showed.** After a stranger had left 256 expired deposits of 1, no node refunded a member's deposit.

**Cause.** A view lists 256 deposits, and put the expired ones oldest first. Nodes never refund dust, so it never left.

**Fix.** A full view lists refunds that are worth a fee first: the members', and then by value. They also have 16 places that live deposits cannot take. Dust in a member's name is refunded, and so goes away. Blocks and journals are unchanged.

**Test.** `expired_dust_hides_no_refund`.
