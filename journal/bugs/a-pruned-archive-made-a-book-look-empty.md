# A pruned archive made a book look empty

**Found by** the wallets' simulator, once it ran the real paging of archives.

**How it showed.** A new journal in the next head called a paid id `failed`.

**Cause.** An archive has no account records, so its reader made one up from the last link that it had read. If the archive began after the book's last link, the chain looked whole, and the engine ignored the gap. The simulator's imitation had used the true record.

**Fix.** A gap in an archive counts unless a later link bridges it. An adoption names a book's last link only if that book has no gap.

**Options and wrong guesses.** That alone would put ids in doubt whose journal had read past the archive's start. So the archive is asked only from where the journal ends.

**Cost.** With a pruned archive, a book that never had a link also has a gap.

**Test.** `an_archive_that_begins_after_a_books_last_link_does_not_show_that_book_empty`.
