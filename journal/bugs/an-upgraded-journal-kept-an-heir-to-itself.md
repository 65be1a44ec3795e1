# An upgraded journal kept an heir to itself

**Found by** the wallets' simulator, seed 61051320.

**How it showed.** A new journal answered the resend of a paid order with a conflict.

**Cause.** The order had been paid from a former address. A thief had adopted that address with no heir. A wallet then adopts it again, unless the book names its heir.
But this one had the heir from a journal of 0.6.0, in the field for what the book says. So the book never learnt it.

**Fix.** When the book adopts a listed former address, an heir that no link has named is dropped. The journal then goes on as a new one would.

**Not chosen.** Never counting such an heir. Journals that are already upgraded would then adopt again, and take that late link for the end of the address's feed.

**Cost.** None.

**Test.** `an_upgraded_journal_names_the_heir_of_an_address_that_a_thief_has_adopted`, which fails without the rule.
