# Every offer failed, and nothing said so

**Found by** a model tester, with a gateway that passed reads and answered offers with 403.

**How it showed.** 481 contests failed over a whole window, with no log line and no obstacle. The member had gone on saving, and was paid nothing.

**Cause.** Failed offers were logged at `debug`, in the belief that the polls report any outage.

**Fix.** A failed offer is a warning, once for each cause. A [probe](../decisions/probing-offers.md) finds the fault before a close does: the member then holds nothing, and has
`ledger.offers_fail`, an alarm and an alert. A watchtower is not ready, and a group's node counts as having no ledger, so a mate leads.

**Tests.** `a_member_whose_offers_are_turned_away_says_so_and_saves_nothing`, and `a_lease_needs_an_offer_that_was_answered_lately`.
