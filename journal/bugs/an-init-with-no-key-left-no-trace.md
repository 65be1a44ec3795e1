# An `init` that lacked a key left no trace

**Found by** a model tester, on real processes.

**How it showed.** `wallet init --after-head` failed, as a key's file was not there yet. `wallet serve --first` then paid an id of the old head again.

**Cause.** [The trace](an-init-that-failed-early-left-no-trace.md) was left only once the file's keys and tokens had been read.

**Fix.** It is left first, and needs only the file's `journal`.

**Left.** A file that cannot be parsed names no folder for it.

**Test.** `an_init_that_lacks_a_key_leaves_no_folder_that_passes_for_a_first_start`.
