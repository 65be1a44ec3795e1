# A release that crashed a moment after its start left no guard

Found by a model tester, on real processes.

**How it showed.** A new release died 0.7 s after each start. In 34 starts the installed program never guarded, and a stale close won.

**Cause.** The new program cleared the count of its tries as soon as it had opened the folder.

**Fix.** `release/src/tries.rs` clears it after 20 blocks that the guard has seen one by one, with the state loaded and no close under way. Reading the same code showed that a folder which cannot
be written never counted at all. The installed program now guards whenever it cannot count.

**Cost.** Of four restarts that are each under 20 blocks apart, the last takes 20 s longer, until the release is installed. So does every start on a folder that cannot be written.

**Tests.** `staging::trust::starts_are_counted_until_the_new_release_has_guarded_an_open_head`, and those in `tries.rs`.
