# A thief's payment in a joined book stops an id

**Found by** the wallets' simulator, seed 62464700. **Open.**

**How it showed.** An id that had expired read `stopped` at a new journal with all history.

**Cause.** The firm's accounts had two books. The id expired in one, a thief paid itself under that id in the other, and they were then joined. That looks like two wallets that both used the id.

**Fix.** None was tried. [The choice](../decisions/endings-behind-a-gap.md#why-there-is-no-total-order) is the same as behind a gap.

**Test.** `an_id_is_stopped_only_for_history_that_can_hold_it`, which is expected to fail.
