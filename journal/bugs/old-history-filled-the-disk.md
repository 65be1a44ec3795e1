# Old history filled the disk while the store was away

**Found by** a model tester, on real processes. With the object store away, one reader of old history, or a new disk, had peers send parts until the disk was full. The member halted, with no traffic at all.

**Cause.** Filling in stopped at the same threshold of free space as the log.

**Fix.** With a store, fetched parts that are not stored yet may take a quarter of history's limit beyond that limit. Those whose rounds the store has are dropped, oldest first, so that a reader goes on. Otherwise peers are not asked until the store has taken some. The count starts anew with the process, so filling also stops a quarter of the limit above the log's threshold.

Simply waiting whenever local parts are over their room was rejected. New parts pile up in every outage, so peers would never have stood in for the store.

**Cost.** A new disk whose store is away answers `not_here_yet` for older history until the store is back. A settled head is exempt, as its log needs no room.

**Tests.** `a_reader_of_all_history_fills_no_disk_while_the_store_is_away` and `a_new_disk_fills_in_no_faster_than_its_store_takes_the_parts`.
