# A thief's note lengthened a former address's feed

**Found by** a model, reading the code. The simulator then showed it.

**How it showed.** An address was swept away before 0.8.0. A thief with the book's key adopted it as an account in use, before the firm listed it as former. What was paid to it until then entered the feed, though a thief with its old key could take that.

**Cause.** Any note with no heir marked the address as in use.

**Fix.** That mark is ignored if sweeps have handed the account on to an address that went on as the account. Where the address's history is gone, only a journal that has it as an account sets the mark.

**Options and wrong guesses.** Ignoring the mark after any sweep would cut short the feed of an address that was swept away and used again.

**Cost.** A new journal that lacks the address's old history names it in `left_out`.

**Test.** `a_thiefs_note_does_not_lengthen_the_feed_of_an_address_that_was_swept_away`.
