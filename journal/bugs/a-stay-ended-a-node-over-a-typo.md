# A stay ended a node whose files had a mistake

**Found by** a model tester of the operator's tools. Another model tester broke the first fix. No release had either bug.

**What happened.** A running node ignores a mistake in its files. But it enters a new life by starting itself again, and that start failed. The head stalled, and the firm was unguarded in the new life.

**A fix that made it worse.** The node first checked that it could start, and waited in the ended life until then. There it accepted its operator's `close` and never sent it, since only the next process can tell whether a close still stands. And the check could not see a port that another program held, so that mistake still ended the node.

**The cause** of all three was that a restart which nobody had asked for read files that nobody had asked it to read.

**The fix.** The node keeps the bytes of each file that it has taken up, and leaves them to its next process in memory. The check and the wait are gone.

- A reload can take new tokens and leave a new port. So the start and each reload keep their own files, and the next process starts with the first and then repeats the others. The start's files alone would bring back a token that had been taken away.
- The keys come from the newest settings that named the head key in force, which an approval may have read with no SIGHUP.
- A SIGHUP that is still at work is sent again to the next process.

Sending the close from the waiting node would have left the head stalled, and the port's case open. Falling back to the old settings only after a failed start would have let a well-formed mistake through, such as another `data` folder.

**Cost.** A stay no longer applies an edit by the way. A node keeps several copies of its small files in memory. The watchtower's token and CA file are still read at each connection, so a node that has lost those stalls the head after a stay, as after any lost connection.

**Tests.** `tests/processes/stays/settings.rs`. No test lands a SIGHUP in the moment of the restart.
