# Doubtful lines that were paid or dropped

**Found by** a model tester, with files that it wrote. No spreadsheet was run.

| The file | Did | Now |
|---|---|---|
| A row that is commented out, or whose id is `#REF!` | Paid it | Refused |
| `1,500` in a row with no reference | Paid 1 | Refused, unless the reference is in quotes |
| An open quote before addresses in capitals; a row above the header with another separator | Dropped rows | Refused |
| An id saved as `01. Okt`, with its reference rewritten too | Paid it again | Refused, for the months of the larger European languages |
| An id saved as `1-Mar` | Advised `--literal-ids`, which paid it again | Advises going back to the file as it was |

**Cause.** Each check knew only the cases that it was written for. A date in yet another language is still taken, and is then caught only as a repeat, if its reference is unchanged.
Counting payee and amount alone as a repeat would stop every month's fixed wages.

**Test.** `a_doubtful_line_is_refused_by_its_number`.
