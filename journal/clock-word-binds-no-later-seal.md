# A member's word on the time binds no later seal

**Found by** a model tester, reading the code, and then shown on real processes. **It is open.**

**How it showed.** In a head of two, a statement up to a time ended on the members' words. A group then handed over to a node whose clock was 75 s slow, and the next payment was
stamped before that time. It was in neither that statement nor the next, and nothing was called doubtful.

**Cause.** The word is one machine's, at one moment. A later leader, or a clock that is set back, seals with an earlier time.

**Fix.** None was tried. The word should be logged, and no seal carry an earlier time. That binds only honest members, so books that must be whole should chain their statements by snapshot.

**Test.** `a_members_word_on_the_time_holds_after_its_clock_is_set_back`, which is expected to fail.
