# A fee key bid too little, and `rekey` took none

**Found by** a model tester, on real processes.

**How it showed.** `send --fee-key` lost to a crowd that `rekey` outbid. An owner with no coin could not use `rekey` on a full ledger.

**Cause.** `send` bid at most the default dispute fee. `rekey` paid only from the owner's key, though its message named `--fee-key`.

**Fix.** `send` reads its head's fee from the ledger, and `rekey` takes `--fee-key`.

**Cost.** None.

**Test.** `a_fee_key_bids_up_to_the_heads_dispute_fee`, which fails with the first fix taken out.
