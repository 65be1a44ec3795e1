# A joiner could not exit with its own kit or folder

**Found by** a model tester, on real processes.

**How it showed.** A joiner's node died before it had written a kit under the new manifest. `exit` said that its key was no member's, though the log beside the kit had the newest certificate. `exit` also gave up if the ledger was down at its start.

**Cause.** The key was looked up in the kit's manifest before the ledger was asked, and the first error of that question ended the command.

**Fix.** The key is looked up in the ledger's manifests, after every URL has been heard. A real run waits out an outage. A dry run, or a URL of another ledger, still fails at once.

**Options and wrong guesses.** Writing the kit at the turn would narrow the gap, but a backup from before it would stay useless.

**Cost.** `exit` with a mistyped host waits, and says why, where it used to fail.

**Tests.** `amending::exits`, on processes.
