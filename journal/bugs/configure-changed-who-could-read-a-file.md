# `configure` changed who could read a file

**Found by** a model tester. Adding a part turned a `node.toml` of mode 0640 into the caller's own with mode 0600, which a node under another user cannot read. A link became a file.

**Cause.** The file was replaced by one that had either of the two usual modes.

**Fix.** The new file gets the old one's owner, group and mode before it takes its place, and a link is followed.

**Cost.** A user who is neither its owner nor root can no longer add to it.

**Test.** `a_file_that_is_added_to_keeps_its_owner_its_mode_and_any_link_to_it`.
