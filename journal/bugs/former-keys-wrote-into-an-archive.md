# Former keys could write into an archive

**Found by** a model developer, reading the code. Tests on real processes then showed it.

**How it showed.** A reader has a manifest in which a head key was replaced, and a member serves rounds that only the earlier keys signed.

- `archive save` into a new folder failed, but had written snapshots 1 to 67.
- `archive save` into an archive from before the change succeeded, and added such a round.
- `statement --archive` booked those rounds, though `archive verify` refuses them.

**Cause.** A certificate 64 rounds later counted as proof that a round was saved, whoever had signed it. That holds only if one signer is honest.
An archive that existed ignored the reader's manifest. And statements left the check of the keys to `archive verify`, which nobody has to run.

**Fix.** Rounds of former keys are written only once they lead to a certificate of all present members, or to the settlement. Until then they wait in memory.
The present members are those of the later of the reader's manifest and the archive's.
`statement --archive` has `verify`'s rule for the archive's end, and ties a closing snapshot of former keys to that end.

Waiting for the chain itself to reach the new keys would be simpler, but would keep a head's whole earlier history in memory.

**Cost.** One request for ancestors with each page of such rounds. An honest archive that ends before a change of keys gives no statement under the later manifest until it is saved again.
A reader whose manifest has one change of keys, and lacks a second, gets no certificate that it can check early, so its rounds up to the first change do wait in memory.

**Tests.** The first three of `tests/processes/false_archives.rs`, each seen to fail, and the archive `fork` in `former_members.rs`.
