# Paying commands stayed at a node that could not save

**Found by** a model tester. Given a group's three URLs, `pay --id`, `pay --csv` and the service kept their WebSocket at a frozen or cut-off node.

**Cause.** The list counted as one member, which is never left.

**Fix.** The wallet chooses among nodes. They still know their member: history is gone once each member says so, and any node speaks for mates that do not answer.

**Tests.** `of_several_urls_one_that_answers_and_does_not_save_is_left` and `history_is_gone_only_as_far_as_every_member_says`.
