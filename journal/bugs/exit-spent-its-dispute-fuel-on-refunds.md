# `exit` spent its dispute fuel on refunds

**Found by** a model tester, with real processes.

**How it showed.** In three ways, of which only the second needs a liar.

- Three of its bids for a peer's refunds were stuck in the queue. Its contest needed two of their inputs, could not outbid both, and never landed. It was paid 0.
- One refund took a coin of the fee that it kept for a contest.
- With the funds key as its fuel, a peer's 60 deposits cost it 452,048 for an exit of 20,000. A node lost all its working fuel in the same way.

**Cause.** `exit` has a closer's key, so its guard did a member's routine work. We had assumed that a dispute outbids any routine offer, but it must outbid their sum. And a node bid up to a dispute fee for any member's refund, which costs the depositor one coin.

**Fix.** `exit` pays for disputes only. Any guard that lacks a final reserve keeps entries of up to 12 fees out of routine work, and `claim` leaves alone the small entries that an exit on its key would need. A node outbids a crowd only for coin that comes to its own funds key.

At first the rule held after the settlement too. A lone member then paid one page a block until that was final, which `pages_keep_blocks_full_and_delay_no_dispute` noticed. Half a reserve is enough from there on.

**Cost.** `exit` refunds no deposit. On a crowded ledger a deposit is refunded by its own firm's node, or waits. A peer can still make nodes bid for withdrawals and for absorbing deposits, which is their duty, and never touches the reserve.

**Tests.** `fuel_search.rs` tries every play of four moves against eight guards, and finds harm with each rule taken out. It has other heads only as bids that fill a block, and no key that two heads share. `a_claim_outbids_a_crowd_with_any_entry_but_leaves_an_exit_its_fees` has two more cases.
