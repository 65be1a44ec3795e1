# Doubtful rows of a payment file were paid

**Found by:** A model tester, on real processes.

**How it showed:** `250,1700` paid 250, a cut `2500` paid 25, `1.000` among decimal commas paid 1, and `Oct-27` was paid beside `oct-27`. A rerun also called paid rows unpaid.

**Cause:** Each cell was judged alone, dates were left to the check for repeats, and the book was read before the balance.

**Fix:** The reader notes each row's doubts, and one on an unpaid row refuses the file with a way on that keeps its ids. The book is read after the balance.

**Other options and wrong guesses:** Refusing all digits after an amount would refuse the common reference `2027-03`, which cannot end a number.

**Cost:** Ids like `inv-27` need `--literal-ids`, and a reference like `1700` needs quotes or `--plain-amounts`.

**Tests:** Those of `sheet.rs` and `spreadsheet.rs`, and `a_row_whose_id_became_a_date_is_not_paid_again_in_the_next_head`. The race has no test of its own.
