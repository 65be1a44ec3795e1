# A node died of SIGPIPE in its switch

## How we knew

A model was timing an upgrade of 8 members, two of them groups. The driver's audit said that one node had ended by itself, with signal 13. Its log was not kept, and the model guessed the cause from the signal alone.

## The cause

Rust ignores SIGPIPE, and its `exec` sets that back to the default just before the system call. The process's other threads still run then. In a switch, every peer hangs up at that very moment, so a write to a closed socket is likely.
0.9.0 has this too, and so did the restart at a stay. A supervisor starts the node again, and nothing is lost, but the process id changes and the node must load from its disk.

## The fix

Nodes and watchtowers block SIGPIPE before they start any thread. The write then just fails.

The window is microseconds long, so the test looks at each thread's mask. On the program before the fix, none of a node's threads had the signal blocked. The death itself was seen only that once.
