# Reviewing a payment file

## The problem

A row is paid once for its id, so a file is only as safe as its ids. Two trials of 0.5.0 showed the gaps:

- A file with the ids `0041` and `0042` was paid. Saved from a spreadsheet with one row added, it had `41`, `42` and `43`, and paid all three.
- `--check` called ten rows of 100 good for an account of 550, as it asked no member. The run then paid half of them.

## Ids that get rewritten

| Option | Why not, or why |
|---|---|
| Treat `0041` and `41` as one id | Ids are hashed into history, so old payments would no longer match. It does nothing for dates. |
| Demand a letter | Refuses `41`, which is stable, and takes `Mar-27` and `1e5`, which are not. |
| **List the forms that spreadsheets read as values** | Chosen. It errs towards refusing. |

The list comes from the known parsing rules, with English month names only. It was not run against a spreadsheet program. Its first
version refused `march-0001`, by reading the digits as a day and a year with nothing between them. Refusing `march-1` was needless too: a
spreadsheet does rewrite it, but into a form that is itself refused.

`--literal-ids` has to exist: a file that 0.5.0 left half paid can be finished safely only under its old ids.

## The same payments under new ids

| Option | Why not, or why |
|---|---|
| Keep a fingerprint of each file in the journal | Knows nothing of files that 0.5.0 paid, or after a lost journal. |
| Refuse when over half of the rows match | Misses a file that stopped early, and a growing sheet with more new rows than old. |
| **Refuse any row that matches a paid id outside the file** | Chosen. History has every order, so it needs no new record. |

The price is false alarms: fixed wages with no month in the reference need `--allow-repeats` each time. Paid ids that are still in the file
are not counted, so a second like row can be added to it.

## What is still to pay

The total against the balance would refuse every rerun of a paid file, so the review needs each id's outcome.

A read-only pass, as a standby makes, was the first plan. It cannot decide what a killed run left under way, and it gives none of a
command's own refusals, such as for history that is gone. The review therefore starts the same engine as the run, and only looks. That costs one more
merge, and `--check` needs a `pay` token. Another spender can still empty the account after the review; the run then names the rows that are left.

## Other spellings

Of 68 rewritings of a four-row file (separators, encodings, titles, number formats, stray cells), none changed an id, a payee or an amount in
silence. 37 read the same, 18 were refused, and 13 changed only a reference, which is taken as typed.
