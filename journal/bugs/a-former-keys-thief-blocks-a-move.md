# A former key's thief bars a new wallet, and blocks its move

**Gone in 0.10.0,** [with the move](../decisions/deleting-the-move.md). Until then, only the way round it was mended: take the address out of the file, and run the move again.

**Found by** a model tester, on real processes.

**How it shows.** The wallet's file lists a `former` address. In the new head, a thief with that key binds it to a book of the thief's own. `wallet move` then refuses, as that book "can still grow", and a wallet made by `wallet init --after` runs as `replaced`. Only the thief can close the book. The money stays on the main ledger.

**Cause.** `list_books` in `crates/book/src/engine/preparing.rs` lists the book that a former address has in this head, even if the address was former before the head began. An open book that is listed sets `Bar::OpenBook`.

**Tests.** `a_former_keys_thief_does_not_bar_a_new_wallet` and `a_former_keys_thief_does_not_block_a_move`, which are expected to fail.
