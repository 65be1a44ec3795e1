# In a journal, a read error meant that a file was not there

**Found by** a model tester, reading the code.

**Cause.** `Path::exists` and `is_dir` answer no to any error. The worst case was in a command's journal: another account's list of ids was passed over, so an id that it had paid could be paid again. A service could pass over an older release's cache, and a command took any error in its own old cache for damage.

**Fix.** `journal::exists` and `is_folder` give the error, with the path. The file that says which accounts' ids a journal has, and that old cache, go through `Found`.

**Cost.** None.

**Tests.** `another_accounts_list_of_ids_that_gives_errors_frees_none_of_them`, `an_older_releases_part_that_gives_errors_is_not_passed_over`.
