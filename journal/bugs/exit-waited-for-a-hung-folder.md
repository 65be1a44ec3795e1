# `exit` waited for ever on a hung folder

**Found by** a model tester, on real processes.

**How it showed.** It had a copy of the newest kit, and one in a folder whose reads hung. It printed nothing, and the window passed.

**Cause.** It read each kit and folder in turn before it sent anything.

**Fix.** Each read has a thread. Once there is a sound kit the others get 3 s, and then the folders get 3 s. It warns of what is unread, and takes any certificate that comes later, so a slow disk loses nothing.

**Test.** `an_exit_goes_on_without_files_whose_reads_hang`.
