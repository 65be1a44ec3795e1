# Upgrading a pair one wallet at a time voided limited tokens' cursors

**Found by** a model tester, on real processes. It came from our sealing of such cursors.

**Cause.** A wallet took plain cursors only up to the snapshot at which it first ran 0.9.0. Its partner went on giving them out after that, and each got 409 once the upgraded wallet took over.

**Fix.** A wallet that sees a partner of 0.8.0 takes all plain cursors, until it sees that partner upgraded or runs with none. Its journal then keeps the newest snapshot as their end.

**Cost.** In that time a limited token can try positions, as it can at the old wallet. 0.8.0 still cannot read the new wallet's cursors, so stopping both first remains the smoother way.

**Test.** `a_plain_cursor_stays_good_if_an_older_partner_may_have_given_it`.
