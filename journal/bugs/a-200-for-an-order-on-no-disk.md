# An order that was on no disk got 200

**Found by** a model tester, who compared the docs with each other.

**How it showed.** The 200 of a close is to mean that the order is on disk. With a failed or hung disk, only the words of the message said otherwise.

**Cause.** Both outcomes had one status.

**Fix.** Such an order gets 202. An error would be wrong, as the close does go ahead, and would make the command of 0.8.0 fail. We first changed the promise instead, which was no fix.

**Cost.** A program that takes only 200 for success now sees the difference.

**Tests.** `only_an_order_that_is_durable_gets_200`.
