# Under its systemd unit, a watchtower lost its token with its disk

**Found by** a model tester, reading the code.

**Cause.** The watchtower keeps a copy of its token beside its fuel key, and the unit made that folder read-only. After a lost disk it made a new token, which stalled the head.

**Fix.** The unit lets it write there. Putting `--token-file` in the unit was rejected: an installation with no such file, or with that option already in `tower.env`, would no longer start.

**Cost.** A watchtower that is taken over could change its own settings.

**Test.** None, and the unit was not run under systemd.
