# A file that the file system called corrupt was never mended

**Found by** a model tester, reading the code. A model developer showed it on the store's simulated disk.

**How it showed.** With `EBADMSG` or `EUCLEAN` from a checkpoint, the store did not open, though peers could have sent that file.

**Cause.** Of the system's errors, only `EIO` counted as damage. All others were taken to pass.

**Fix.** Those two count as well. That destroys nothing, as a file that can be read later [comes back](read-errors-destroyed-older-segments.md).

**Test.** `unreadable::what_the_file_system_calls_corrupt_is_damage`, in `crates/store`.
