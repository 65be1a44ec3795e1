# An order outlives a token of the file

Found by a model tester, on real processes.

**How it showed.** A limited token ordered 900 for later, and was taken out of the file. The order was paid 10 s after that.

**Cause.** An order keeps its token only if that is a customer's, whose changes are in the book.

**Options.** None was built. An order could keep any token's id, and be cancelled at a reload that lacks it. The partner's file may differ, so a hand-over needs a rule too.

**Test.** `an_order_ends_with_a_limited_token_of_the_file`, which is expected to fail.

**Later.** [It is fixed](an-order-outlived-a-token-of-the-file.md).
