# Resends timed out behind each other

**Found by** a model tester, who resent 60,000 saved transfers to a member with one core.

**How it showed.** For over 20 s the member confirmed none, though history was working at its full rate.

**Cause.** Every question became a job at once. After 5 s its client was told `unknown`, but the job kept its place, and its result was dropped. The resends queued behind those. Look-ups had the same fault.

**Fix.** Questions wait in the intake, and jobs get only a window of them, which halves while jobs take over a second. A job whose asker has been answered does no more.
Once the oldest question has waited a quarter of its time while history is answering, new ones get `busy`, which costs their token nothing. Questions about logged transfers have a window of their own, so a backlog of those keeps nobody else out.

Dropping the work is not enough by itself. In a lasting overload, the oldest question that is left is always about to run out of time.

**Cost.** A resend or a look-up can be `busy` where it would have been answered after up to 5 s.

**Tests.** The simulator's `crowded_history.rs`.
