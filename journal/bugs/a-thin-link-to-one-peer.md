# A leader with a thin link to one peer stays

Found by a model tester, reading the code.

**How it showed.** The head saved at the pace of that link, although both followers had a quick one.

**Cause.** A leader asked for an audition only if messages waited on the way to every peer, or from every peer. A wait toward one is more often that peer's own full link.

**Fix.** An audition can name one peer, whose messages have been late for three periods in a row. The follower sends it twice the leader's bytes divided by the number of peers, and asks for twice what that peer has been sending.
All the leader's bytes would be thirty times that peer's share in a head of 16, on a link that may be full already.

**Cost.** A peer that is always late gets 0.4 s of such calls from each group, once a minute. A liar can win them by answering only followers quickly. That costs each node one hand-over in 30 s at most, as it then counts as slow, and a liar could stall the head anyway.
A message between mates has a new field.

**Tests.** `so_does_one_whose_link_is_thin_toward_one_firm`, which was expected to fail, `nor_from_a_thin_way_to_one_firm_that_all_have` and `a_peer_that_is_always_late_gets_only_its_share_of_an_audition_once_a_minute`. It has not run on real links.
