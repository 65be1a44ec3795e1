# The last release emptied a new journal

**Found by** a model tester. One start of the earlier program on a journal that this one had opened lost three pending orders and a sub-account. Neither program said so afterwards.

**Cause.** Orders are now compressed. The earlier reader takes such a commit for damage, and goes on without it.

**Fix.** That program stops only at an error of the system's. Its store first reads the file `cache/version`, so a service's journal now has a folder of that name, before any order is written. Commands' journals have no such orders, and still open in both.

**Options.** A commit for a made-up head would stop it too, but its message advises a new journal. Plain commits would give up the speed.

**Cost.** The earlier program's message is only "Is a directory". A note in the folder says why. It still does the harm if someone deletes `cache` first.

**Test.** `a_journal_that_was_made_or_opened_here_is_refused_by_the_store_of_earlier_releases`. A fault script has run the real earlier program.
