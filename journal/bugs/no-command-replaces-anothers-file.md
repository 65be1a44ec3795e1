# No command replaces a file that it did not write

## The problem

`statement --out desk.key` destroyed the key and exited 0. Reading every other write showed that `bench --history` and `--findings` did the same, before the run had even begun,
and that a node wrote `payout.csv` over any file of that name in its data folder. The first two had their own code to write a file, and so had missed the check that `keygen` and `receipt get` shared.

## Options

| Option | Verdict |
|---|---|
| Never replace anything | The simplest, but a job that writes `today.csv` each hour would start to fail. |
| Refuse files that look like keys or tokens | It leaves out the payroll, the manifest and whatever comes next. |
| A `--force` option | Scripts would all pass it, and be as unsafe as before. |
| **Replace only what is recognised as the same kind of output** | Chosen. |

Every write now goes through `Draft`, and must say what it may replace: nothing, an earlier output, or anything. The last is only for names that the program chooses, and for a file that it has just read and parsed.
The check runs before the work, and again before the rename. A link or a pipe is never replaced.

A statement is known by its first bytes, which have been the same in every release. A workbook is a zip file, so its first sheet is opened. Ours has its headings inline, and spreadsheets move them to a table of
shared strings when they save, so a workbook that somebody has worked in is kept. That is from the formats' descriptions; no spreadsheet was run. A CSV statement is ours only if its heading is exactly one that a release wrote,
so one with a column of notes is kept. The first version compared only the first eight headings, and replaced it. Notes inside our own cells cannot be told.

The first version also refused an empty file, which broke scripts that get their name from `mktemp`. Nothing is lost with such a file, so it is taken.

## The program's own names

A user's `exit-kit.json` in a data folder was still taken for damage and replaced. Reading on showed the same for `identity` (a name that SSH keys have), `lease`, `rested-at`, `upgraded-at`, a watchtower's `vault` and `certificates`,
and a wallet's small files. Worse, the store deleted `scratch`, `spare`, and all that began with `trash-`, `index-`, `carried-` or `draft-`.

| Option | Verdict |
|---|---|
| Refuse to start | Damage to a file that peers can replace would then stop a member, and perhaps its contest. |
| Mark our files with an extended attribute | Backups and many file systems drop those. |
| **Destroy a file only if its content or its name shows that it is ours** | Chosen. Anything else is renamed to `NAME.kept-N`. |

Work files have no content to go by, as a crash leaves them half written. They now have names that start with `headwater-`. The cost is that those which an earlier release left are no longer cleared away.

## Tests

Both tests in `written_files.rs` failed against 0.7.0.
