# An archive's unproven manifest set the decimals

**Found by** a model tester, on real processes.

**How it showed.** With a made-up later edition in an archive's `manifest.json`, 12.50 EUR read as 1250 EUR, despite the reader's own `--manifest`.

**Cause.** Editions were proven only up to the last snapshot's, but the units came from the newest in the file.

**Fix.** The statement forgets any edition after both the reader's and the last snapshot's. Refusing the archive would be wrong, as an honest object store can have an edition that was only announced. It costs nothing.

**Test.** `an_archives_unproven_manifest_sets_no_decimals`, seen to fail.
