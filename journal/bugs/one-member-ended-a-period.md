# One member could end a statement's period

**Found by:** A model developer, reading the code.

**How it showed:** A member showed an old snapshot as its newest, and said that all members' clocks were past the period's end. The statement lacked the last payment, and exited 0.

**Cause:** [Members' words on the time](the-end-of-a-period.md) were not signed, so the reader had only one member's summary of them. That member's word that the head had settled also ended the period, and was checked only if it repeated it.

**Fix:** Each word is signed, and `/v1/horizon` shows all. The reader works the time out itself, unless the member is its own. A settlement is proven where it is used.

**Other options and wrong guesses:** A transfer with a nonce would give a later snapshot, but a bookkeeper has a `read` token, and must not start the countdown of a stall. The ledger's header bounds the lie only as far as the last `Sync`.

**Cost:** One signature at each member for each new word. The peer message is 64 bytes longer. In an idle head, a statement by time at a member of 0.8.0 needs `--own-member`.

**Test:** `one_member_cannot_end_a_period_before_its_last_payment`.
