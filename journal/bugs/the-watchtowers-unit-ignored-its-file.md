# The watchtower's unit ignored its file

**Found by** a model reviewer, by reading. Set up as its comment said, it made a token that the node lacked, and a lone node saved nothing.

**Cause.** The unit was older than `tower.toml`, and no test ran its command.

**Fix.** It runs `watch tower.toml`.

**Cost.** Whoever installs the new unit over the old must turn `tower.env` into `tower.toml`.

**Test.** `the_watchtowers_unit_runs_the_files_as_they_were_written` runs the unit's command, without systemd.
