# Four assumptions about the disk

Found by a model reviewer, by reading. None was known to have lost anything.

| Assumption | What is so | Fix |
|---|---|---|
| Once the folder's lock is free, nobody writes the log. | A write through io_uring can outlast its process. A quick restart could read a log whose end was still to change. | The handle that io_uring writes through holds a lock of its own, and a start waits for it. |
| An error of the ring passes. | The library's `flush` hides which error it was. One that lasted was tried for ever, in silence, and nothing was saved. | After 100 tries the node logs it, and a thread writes from then on. |
| Any fjall 3 will do. | We call hidden methods, and read and empty its files. | It and `lsm-tree` are pinned to exact versions. |
| Direct and cached writes can share a block. | `open(2)` advises against it. | None was needed: see below. |

**The lock** is on one byte far past the file's end. We first meant to lock the whole file, but SMB enforces such locks, and the log's own writes would then fail.
Having the ring hold the folder's lock would have kept that for some time after every exit, and quick restarts would be refused.

**A ring that has failed** may still make its write, at any time. So the records go to a fresh segment, and the ring's memory is never freed.

**The shared block.** The danger is a dirty page that is written over a later direct write, or a stale page that is read after one. The log makes one write at a time, and syncs each cached one before the next begins, so no page is dirty then.
Linux drops a range's pages after a direct write. A test mixes both kinds while another thread keeps filling the cache, and has never got an old copy. A stale page would fail its checksum, and give no wrong answer.
Writing a heavy append's first and last blocks directly would end the overlap, for two more waits on the disk in each. We did not build that.

**Tests.** Those of `log_writer`.
