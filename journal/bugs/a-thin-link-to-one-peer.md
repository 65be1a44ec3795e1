# A leader with a thin link to one peer stays

Found by a model tester, reading the code. It is still open.

**How it shows.** The head saves at the pace of that link, although both followers have a quick one.

**Cause.** A leader asks for an audition only if messages wait on the way to every peer, or from every peer. A wait toward one is more often that peer's own full link.

**Not yet tried.** The audition would have to name the peer, and send all its bytes there. One peer could then start auditions with a false `Hearing`, and win them by answering followers quickly.
So such hand-overs need a back-off of their own.

**Test.** `slow_members::so_does_one_whose_link_is_thin_toward_one_firm`, which is expected to fail.
