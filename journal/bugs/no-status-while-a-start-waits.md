# A node that waited for its disk gave no status, and took no order

Found by a model tester, reading the code. It is the rest of [an earlier bug](no-api-while-a-start-waits.md).

**Cause.** Only a member gives a status or judges an order, and the member starts once its log has been read.

**Fix.** After 20 s of waiting, a lone node runs a second member, on an empty store in memory, whose log counts as failed. It gets the best certificate that the folder gives, and the ledger's views.
It has no link, so it vouches for nobody, and the usual rule makes an order name its least snapshot. Only its status, metrics and page are served, and only an ordered close goes from it to the ledger.
Once the folder opens it is dropped, and the real member is given the order.

| Other option | Verdict |
|---|---|
| Fill in a status by hand, and have the early guard close | The rules for an order would have a second home. |
| Start the whole node on an empty store | [Its greeting once lost a payment](a-start-without-its-log.md), and it would need a restart when the errors pass. |

**A slip.** A model tester found that this member's status, served as it was, invented facts: it blamed healthy peers, said that history was being filled in, and called a sound group leaderless.
The first two are now left out. A group's node went on refusing, as its mates give the status and take orders.

**Groups.** So a group gave no status if none of its nodes could read its log. Such a node now calls its mates every few seconds, as for a release, and refuses only while one answers.
Otherwise it shows itself as `starting` and them as `unreachable`, as any node that is cut off, so clients still prefer another.

**`saved` showed as 0.** A node now notes that number in `saved-through`, every 10 s and at a stop. After a crash it is that far behind.
If that file could not be read either, or 0.8.0 had never written it, the error still became 0. The status now has what the best certificate proves, which is 64 rounds less, and `halted` says that more may be saved
(`with_no_note_of_it_either_a_node_shows_as_saved_what_its_certificate_proves`). So it can still be lower than before the restart, but is never false. No file is left that has the exact number.
The kit's snapshot may not be saved, 0.8.0 refuses a kit with another field, and a `null` would break readers of the status.

**Cost.** A start of over 20 s shows as `halted`, which pages. The order is answered with 202, as no disk has it. The node follows the ledger twice meanwhile. A busy node writes one more small file every 10 s.

**Tests.** `a_node_that_cannot_read_its_newest_segment_gives_its_status_and_closes_on_an_order`, whose first half was expected to fail, and `an_order_that_it_could_not_send_yet_outlasts_the_opening_of_the_log`.
`a_group_gives_a_status_although_none_of_its_nodes_can_read_its_log` and `a_node_that_cannot_read_its_log_shows_no_lower_snapshot_as_saved` were expected to fail too.
`a_group_with_no_readable_log_takes_an_order_and_leaves_the_status_to_a_node_that_opens` has the order.
