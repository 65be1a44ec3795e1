# Three faults of real object stores

| Fault | Cause | Fix |
|---|---|---|
| A bucket with Object Lock took no upload | S3 wants a checksum header there. | Each upload carries SHA-256, which the request's signature needs anyway. |
| One object named `FOLDER//note.txt` stopped a restore | The library turns each listed key into its own path type, and fails the whole page for one that does not fit. | The node lists by itself, with the library's signer, and passes over what is no part. A folder is listed with the standard library, as odd file names failed in the same way. |
| A folder store could lose an upload | A process was killed between the rename and the folder's sync. The next one read the file back, and took it for stored. | Each read-back syncs the folder before the part counts as stored. |

For the listing we first thought of the library's own calls. A delimiter only moves the bad name into the common prefixes, which are parsed in the same way. A prefix of digits narrows the listing, but a stray can start with a digit too.

**Tests.** The S3 of `history::stores` demands a checksum, and lists strays on a page of their own. `strays_in_a_folder_hide_no_object` is in `crates/node`. No test cuts a folder store's power.
