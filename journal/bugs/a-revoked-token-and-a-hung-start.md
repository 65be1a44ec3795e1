# A lost disk revived a token, and a hung start ignored SIGTERM

## The watchtower's token

A missing token was made from the fuel key, so that a watchtower on an empty disk had the one that its member knew. If that token had leaked and been replaced, the lost disk brought it back.
On an empty disk, "never replaced" and "replaced" look the same, so the fact has to be kept somewhere else.

| Option | Verdict |
|---|---|
| Always make a random token | Safe, but every lost disk stalls the head until somebody copies it. |
| Keep deriving, with a mark of revocation beside the key | Where the mark cannot be written, the old token returns. It fails open. |
| **Keep a copy of the token in use beside the fuel key** | Chosen. Where it cannot be written, the next token is random, and the log says so. It fails closed. |

`a_watchtower_on_an_empty_disk_never_has_a_token_that_was_replaced` failed against 0.7.0.

## SIGTERM

A node took over SIGTERM first, and then wrapped two of its start's steps so that they gave way to it. A token or the lease that hung was in neither. The other services had no such steps at all.

A thread that ends the process some seconds after the signal would work, and cost every node a thread. Leaving the signal's default action in place does nothing for a container's first process.
Now the signal handler itself ends the process, until the service first waits for its stop. That is safe, as every start must survive a crash. The node's wrappers are gone.
A watchtower's stop also hung, on its last write of the kit, which now gets 5 s.

The tests of files that hang at a start now end by stopping the process.

## Two more ways back for a replaced token

A model tester read the fix above, and found that it did not always fail closed. A copy that was made while the key's folder could be written, as in a first run by hand, stays when that folder
becomes read-only. It then misses the replacement, cannot be removed, and comes back after a lost disk. So a copy now counts only if it can be written again at that moment.

The copy was also named after the fuel key alone. The next head's watchtower, with the same key, silently took the last head's token, and each could overwrite the other's copy. The name now has the head in it.
The tests are in `watch_token.rs`.
