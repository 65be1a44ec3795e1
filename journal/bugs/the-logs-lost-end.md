# The log lost its end in silence, in two more ways

**Found by** a model tester who tried to break the closing frame, and the fix for disks that cannot be written. Both lost a saved 900,000.

| | Read errors at one start | One block read as zeros |
|---|---|---|
| Cause | Unreadable blocks became zeros, and nobody was told. A segment with no frames looks unused, so the sound file was recycled. | The closing frame shares its block with the records that it vouches for. |
| Fix | It counts as damage. The file is set aside, and a copy of what was read takes its place. Later starts take the certificates from it. | When the log rests, its end goes into `rested-at`, in place of syncing the closing frame. A log that ends earlier is damaged, also if its file is cut or gone. |
| Rejected | Refusing to open: one bad sector would halt the member for good. | A closing frame in a later block: it would not show a file that is cut or missing. |
| Test, in `crates/store`'s `lost_ends` | `a_segment_that_one_start_cannot_read_gives_its_certificate_to_a_later_one` | `a_log_that_ends_before_where_it_rested_is_damaged` |

Only certificates come back from a file that was set aside, as the log has moved on. Its rounds come from peers, and its `pending` transfers are lost like any in damage.
