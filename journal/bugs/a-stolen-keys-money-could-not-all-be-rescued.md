# A stolen key's money could not all be rescued

**Found by** a model tester, on real processes.

**How it showed.** 50.00 EUR at the address on the main ledger could not be deposited, for lack of coin there. And a former address's reservation went unseen, until the settlement paid it to the stolen key.

**Cause.** A deposit spent from one address, and offers were listed only for present accounts.

**Fix.** The owner's plain address pays the fee if the account's cannot. The wallet lists and warns of former addresses' offers, and the runbook says how to end them.

**Options and wrong guesses.** The wallet cannot take such an offer back by itself, as it has no key there. Listing the old address as an account again does work, and the test does that.

**Cost.** One listing for each former address every 5 s.

**Test.** `the_owners_plain_address_pays_the_fee_of_a_rescue`, and `a_former_addresss_offer_is_listed_and_is_taken_back_once_that_is_an_account_again`.
