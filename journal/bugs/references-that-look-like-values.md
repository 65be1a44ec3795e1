# References became dates in a spreadsheet

**Found by** a model tester, who opened a statement's CSV in LibreOffice: `March 2027`, `MAY-0041` and `TRUE` became values.

**Cause.** We assumed that no value starts with a letter.

**Fix.** The invisible mark also goes before a truth value, and before a month or a currency that digits follow, in seven languages.
Marking all that has a digit was rejected, as programs that read the CSV would then no longer find `inv-1`. In any other language, use the workbook.

**Test.** `a_reference_in_csv_gets_no_visible_mark_and_never_starts_a_formula`, in `crates/reconcile`.
