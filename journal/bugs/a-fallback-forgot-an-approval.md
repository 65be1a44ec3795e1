# A node that fell back to 0.8.0 forgot its approval

**Found by** a model, reading the code.

**How it showed.** A staged release that keeps failing gives way to 0.8.0, which then dropped the whole record of amendments. The operator had to approve again.

**Cause.** We had appended a leaver's deposits and the traces to that record, and 0.8.0 takes it only if it can read all of it.

**Fix.** The record is as 0.8.0 wrote it. The rest goes in the record of closers, which is empty until a close, and which 0.8.0 can do without. It is written first.

**Options not taken.** A new kind of record, or a new field in a segment's opening, would keep 0.8.0 from opening the log at all. A file beside the log would not reach a group's other nodes.

**Cost.** One kind of record has two uses. Give the notes their own once no node can fall back to 0.8.0.

**Tests.** `release_0_8_can_read_an_approval_that_was_given_a_second_time`, which failed before, and `no_notes_replace_the_closers`.
