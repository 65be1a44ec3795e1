# Deletes in a bucket with versioning only hid their objects

Found by a model reviewer, by reading. We then reproduced it on a mock, and on SeaweedFS with Object Lock.

**How it showed.** Parts past `keep_days`, merged volumes and old checkpoints stayed readable and billed for good, and the status showed nothing. Each audit also added a version of `manifest.json`.

**Cause.** A delete with no version id only adds a marker there.

| Option | Verdict |
|---|---|
| Tell operators to add a lifecycle rule for old versions | A note is no fix, and the rule would also destroy what a mistake had deleted. |
| Delete by version at once, and show no object as gone until that works | Every locked object would stay in each listing and audit for years. |
| Keep a list of what is still to erase | A new disk would lose it, and it would lack what earlier releases left. |
| Erase whatever is hidden | It would finish an attacker's work, which is what versioning is there to stop. |
| List the versions, and erase what is hidden and what the node would delete now | Chosen. |

**Details.** A store with no versions need not know the listing, so its failure is a trouble only once some reply has had a version's header. After ten refusals in a row only a sample is tried, which makes about 2√n requests for n locked objects.
A lock on a merged volume is normal for a firm that uses Object Lock, and a trouble would page it for years. So that is only counted, and only an expired part is a trouble.

**What a model tester then found.** While versioning is suspended, a marker and the next object both have the id `null`. So erasing a damaged part's marker could erase the sound part that a mate had stored since the listing. Such a marker now stays.
Any trouble also made the forecast of a full disk assume that no part leaves it, and a lock can be a trouble for years. Those of erasing no longer count there.

**Tests.** `history::versions`.
