# A statement took an archive's later manifest on its word

**Found by** a model tester, reading the code.

**How it would show.** Whoever hands over an archive writes a later manifest with keys of their own, and signs rounds with them. `statement --archive --manifest` then books those rounds.

**Cause.** The command asked only that one manifest include the other. Anyone can write one that does.

**Fix.** The archive's certificates must lead from the given manifest to its own, as they had to when it was saved. Refusing every later manifest, as `archive verify` does, would have broken each script that names the first one.

**Cost.** An archive that starts after an amendment needs the manifest of that time, or a later one.

**Test.** `an_archive_with_a_made_up_manifest_gives_no_statement`.
