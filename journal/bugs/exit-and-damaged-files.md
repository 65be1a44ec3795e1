# `exit` refused all kits for one, and hid damage to a log

**Found by** two model testers, on real processes.

**How it showed.** One cut kit among sound ones ended the command. A flipped bit in the log beside a kit lowered the amount with no warning.

**Cause.** All kits were read into one result, and only the certificate was taken from the log.

**Fix.** A damaged kit is left out with a warning, and its folder is still read. If only its certificate is spoilt, its manifest is enough. Damage to a log is named. A missing file stays an error: a mistyped name must not close a head on an older kit.

**Test.** `an_exit_uses_all_that_is_sound_and_names_what_is_damaged`.
