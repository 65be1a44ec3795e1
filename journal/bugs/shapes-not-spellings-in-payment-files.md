# Payment files: shapes, not spellings

## The problem

The checks of 0.7.0 knew lists: 19 currencies, and months in a few languages. Each trial found a spelling that was in none.
`1,500 dollars` paid 1, and `250,17` paid 250. An id that was saved as a date in another language was paid again. The docs' own ids were refused at `march-1900`.
And a file that was cut inside its last quote paid 25 for 250000, as the CSV library closes an open quote at the end of its input.

## Split amounts

A comma beside an unquoted amount is now doubtful whenever one to three digits follow it, and the row could have left out a cell. No word matters.
Refusing any digit there was considered. It would refuse every file whose references are invoice numbers or months, and spreadsheets save those without quotes.
The price of the narrower rule is that `250,1700` pays 250. The price of the rule itself is that `500,17` with a true reference of 17 needs quotes.

## Open quotes

The last record is read again with a line added. If the reader swallows that line, a quote was open. So the library still decides what a quote is.
A file that is cut inside an unquoted last amount cannot be told from a whole one that lacks its last line break, which editors commonly leave out. It is taken.

## Ids

The first guess was that some shape separates dates from names. None does: `okt-27` and `inv-27` differ only in the word.

| Option | Verdict |
|---|---|
| Longer lists, or a library of month names | Spreadsheets have their own abbreviations, and some language's month is some firm's prefix. |
| Refuse every id that is a word and two digits | It refuses `inv-27` and `emp-01`, which users really have. |
| Count payee and amount alone as a repeat | It stops every month's fixed wages. |
| **Refuse that shape only where the check for repeats would miss it** | Chosen. |

A rewritten id is a new id with an old payee, amount and reference, which the check for repeats stops. It misses that only if it is turned off, or if the reference was rewritten too, and so has a value's shape.
A series that has a one-digit member is counting, as saved dates have two. Shapes that are nearly always values, such as `0041` or `1-Mar`, are refused as before. That now includes `1-bob`.

Only what spreadsheets write needs refusing, not all that they read, so `march-1900` is taken. Saved as `Mar-00`, it is stopped as a repeat. The docs' example now has two words, which no spreadsheet reads as a value.
One case is left: a row whose id was rewritten into that shape, and whose amount or reference the user also changed, is a new payment. No spreadsheet was run; the shapes are from their documented formats.

That reasoning overlooked a third way to miss. The check for repeats reads one account in one head, while the journal guards an id in all of them. A file that was paid as `october-27`, saved as `Oct-27`,
and run in the next head was paid again, where 0.7.0 had refused it. An unpaid row with that shape is now refused once the journal has served another head or account.
Searching those other caches would refuse fewer files, but earlier releases wrote them in other forms, and they may be behind or deleted.

## Results

Of 61 rewritings of a four-row file, 40 read the same, 18 were refused with a message that names the cause, and 3 changed only a reference. None changed an id, a payee or an amount.
The tests are in `sheet.rs` and `spreadsheet.rs`.
