# A restore by `rsync -rc --delete` passed for the node's own folder

**Found by** a model developer, reading the code, and then shown on real processes.

**Cause.** It replaces only files whose content differs, and keeps no dates. So `identity` and `origin` stay, and the segment looks freshly written. Only `at-rest` named the segments' inodes, and a node that was killed while busy has none.

**Fix.** `segment-inodes` names them at all times. The log's thread looks at most once a second, and writes the file when they have changed. A segment with another inode makes the folder a copy.

**Cost.** One listing of the folder each second under load, and a small unsynced file for each new segment.

**Test.** `a_folder_is_a_copy_once_a_segment_has_been_replaced_with_new_dates`.

**Still open.** With `--inplace` the inode stays, and the dates are those of any write. The folder is then the same as if the node had been killed at the backup's last record, so no rule can tell them apart, as with [a volume's snapshot](copies-told-by-dates.md).
`a_folder_is_a_copy_once_a_segment_has_been_written_over_with_new_dates` is expected to fail. The runbook has the operator delete `origin` after any restore.
