# A member that had to fetch one large round never caught up

**Found by** a model tester, after a head on sixteen machines had stopped for good.

**How it showed.** A pause of 1.4 s under load made one round of 12 MiB. Later a member came back with an empty disk. It dropped each peer that sent it that round, and the head never saved again.

**Cause.** The receiver listed by number the replies that may be long. Release 0.8.0 added the packed reply, and did not add its number.

**Fix.** A packed reply may be as long as the rounds that it has.

**Cost.** None.

**Test.** `what_no_honest_member_could_send_is_not_decoded`.
