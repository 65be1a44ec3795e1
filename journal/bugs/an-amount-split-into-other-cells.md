# `1,500` still paid the wrong sum

**Found by** a model tester, on real processes.

**How it showed.** A row left out an optional cell, and had an unquoted `1,500`. It paid 500 if the reference stood before the amount. It paid 1 with `1,500.00`, or before an ignored column.

**Cause.** [The check](more-doubtful-lines.md) knew only a reference of three digits, straight after the amount.

**Fix.** The amount is joined with as many cells on each side as the row could have left out there, up to two. If that gives a number with thousands commas, as it stands in the file, the file is refused.
Decimals and a currency sign count, and so do a split into an id's cell and a row that spans lines.

| Weighed | Verdict |
|---|---|
| Let it pass if other rows show that the column holds numbers | A script that leaves out empty references writes just such a file. |
| Refuse decimal commas too, such as `250,17` | That is also every small amount with a short invoice number. Amounts are whole numbers, so no true one is written so. |

**Cost.** A true amount of up to three digits can be refused beside a number of up to three. Quotes around either, or another order of columns, say what is meant.

**Test.** `an_amount_is_not_split_into_a_cell_that_its_row_left_out`.

Another model tester got past that with an id before the amount, a no-break space, and a currency's code. The two sides now share one rule, and ten common codes count. The new rows of the test failed first.
A third got past that with `Rs.`, `A$`, `C$` and small letters, which count now too.
No list of words is whole: `1,500 dollars` with its reference left out reads just like 1 with the reference `500 dollars`. `--check` shows the total.
