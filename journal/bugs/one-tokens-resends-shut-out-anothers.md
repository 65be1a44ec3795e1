# One token's resends shut out another's

**Found by** a model tester, who was reading the fix that made resends wait in a line.

**How it showed.** One token kept 20,000 resends of saved transfers open at a member with one core. Another resent one at a time, and had 2 of 22 confirmed in 25 s. The rest were `busy`.

**The cause.** All tokens' questions to history stood in one line. Once its front was old, whoever came next was refused. The room for the look-ups that come before a refusal in a stall was first come, first served too.

**The fix.** Each token has its own queue, and the queues take turns for jobs. A token is refused only when its own front is old. One that has under a quarter of the open questions may go twice as far past that room.

**The cost.** A search through the tokens that have questions waiting, for each question. A modest token still waits for the jobs that have been handed out, which take about a second together.

**The tests** are `one_tokens_flood_of_resends_keeps_none_of_anothers_from_being_confirmed` in the simulator, with the mutant `one-line-for-all-tokens`, and `a_caller_that_has_filled_the_room_for_questions_leaves_some_to_another`.
