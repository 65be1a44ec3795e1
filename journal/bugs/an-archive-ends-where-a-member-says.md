# An open head's archive ends where the member says

**Found by** a model developer, reading the code.

**How it showed.** A member calls an old snapshot its newest, and `archive save` stops there and succeeds.

**It is no wrong answer.** The command names its last snapshot. A statement from that archive closes there and shows no payout, and one up to a later snapshot or time is refused.
The next save at an honest member adds the rest. A settlement is never taken on a member's word.

**Change.** A number alone does not tell a person that an archive is a week behind, so `save` now gives that snapshot's time too.
Asking for every member's word on the present, as a statement does, would make no statement safer.

**Test.** `an_archive_that_a_member_cut_short_says_where_it_ends_and_covers_no_more`. Before the change only its last assertion failed, which is the one on the time.
