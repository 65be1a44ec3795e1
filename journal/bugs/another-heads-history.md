# Another head's history was served

**Found by** a model tester, who cleared a data folder for the next head with `rm data/*`, which leaves `history/`.

**How it showed.** Feeds had the old head's payments, and a saved transfer was answered `rejected`.

**Cause.** Parts and the index were taken by their names. Their rounds counted as held, so the new head's own were never written.

**Fix.** A start reads a header of the oldest two parts and of the newest, and any other part is checked when it is first opened. Tables and the index name no head,
so `history/head-ID` is written before a part leaves the disk. Where anything shows another head, or nothing shows this one, all but this head's own parts is renamed to
`foreign-*`, and the status says so. What is then missing is indexed or filled in again.

Refusing to start was rejected, as it would stop the guard. Reading every part at a start was too: a busy head makes 13,000 a day.

**Tests.** `other_files::history_that_an_earlier_head_left_behind_is_kept_and_never_served` and
`one_part_of_another_head_among_its_own_is_never_served`, in `crates/store`.
