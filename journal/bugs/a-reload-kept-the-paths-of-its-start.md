# A reload kept the paths of its start, and reported success

**Found by** a model tester. With new files named in the settings, node, wallet and watchtower went on showing the old certificate, and the watchtower took its removed token.

**Cause.** Each reload had a copy of its paths from the start. Nothing looked at the rest of the file.

**Fix.** Certificates, the watchtower's token, CA files and the object store's key come from the settings as they are then. Each service also keeps the table that it started with, and a reload fails, naming them, while other settings differ. So a new setting is reported unless someone lists it as reloaded.

**A trap.** A CA file or a secret belongs to a URL, and a new URL needs a restart. Taking the new file alone would blind a guard, or send a token to the old server. So both wait.

**Cost.** `systemctl reload` fails from any such edit until the restart, also if the edit only spells out a default. A file with a mistake now also keeps the old certificate, where new contents under the old name were taken.

**Tests.** `a_reload_takes_newly_named_files_and_names_each_change_that_it_leaves`, `a_wallet_names_the_changes_that_a_reload_leaves` and `a_key_in_a_newly_named_file_is_taken_at_a_hangup`.
