# A store with `keep_days` could not pay outside owners

**Found by** the developers, who listed it as a limit. A model tester showed the loss on real processes: with the disk lost and the peer gone, an outside owner got 0 of 777.

## Cause

A node keeps a checkpoint in place of the rounds that expire. Its store lost the same rounds, and got no checkpoint.

## Fix

**The store loses a part only if it holds a whole checkpoint after it, at or below the ledger's final header.** `claim` starts there if the archive's first part is too late.

- A new checkpoint goes up only when parts after the stored one are due to expire. Uploading each one that the ledger reaches would send a busy head's state every block.
- The node keeps the checkpoint during the upload. Otherwise a head with steady withdrawals could replace it faster than a slow link takes it.
- Each piece is an object, so memory does not grow with the state.
- A store that an earlier release has cut gets its checkpoint at the first audit.
- `claim` reads from the last gap on. A model tester found that the first fix refused a store which had lost a part from before its checkpoint.
- Only `claim` uses it, as the ledger checks each page. `wallet move` reads balances that no root covers, and an archive may be another firm's.

A node on a new disk does not fetch it by itself: someone runs `claim --all`.

**Cost:** room for one checkpoint in the store, an upload about every `keep_days`, and a download at each start and once a day.

**Tests:** `history::stored_checkpoints`.
