# After a change of address, a customer's token could not be taken away

**Found by** a model tester, on real processes. Its pending order was paid from the new address, and it paid again once the old address was listed as an account.

**Cause.** A series is named by its address, and a removal links only in the present one's.

**Fix.** A start drops the tokens of all former addresses, for good and at the partner too. An order is cancelled if its token is not of the address that would pay. A backup from before that start, with the old address listed as an account again, would still have them.

**Cost.** Customers need new tokens after a change of address.

**Test.** `a_token_ends_for_good_once_its_address_is_a_former_one`.
