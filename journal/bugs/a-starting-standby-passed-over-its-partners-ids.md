# A starting standby passed over its partner's ids

**Found by** a process test that began to fail.

**How it showed.** In the next head, a standby asked for the date of an id that its partner had paid.

**Cause.** It learns ids from its partner only once it has read all of the book, but went on to the next page either way. That was a narrow race until a wallet could list its ids before it had reached a member.

**Fix.** It asks for the same page again until it has learnt from it.

**Cost.** A standby that cannot read the book keeps asking its partner for one page.

**Test.** `a_failure_that_another_journal_told_stands_in_the_next_head`, which failed before the fix.
