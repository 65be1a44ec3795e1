# A wiped follower stayed halted

**Found by** the lead, a model, in the last sweep of 5,000 worlds with amended terms. It has not been shown on real processes.

**How it showed.** A group's leader lost its disk in a head whose terms were amended. It came back as a follower, said that a certified round gave another result there, and stopped signing. The other two nodes went on saving, but a minute later it was still halted, so the group had no slack.

**Cause.** A leader sends a follower that is far behind its rounds in portions, and the manifests only with the last message, the image. The follower ran each portion at once.
With no view of the ledger yet, it ran the first round of the amended terms under the old manifest, got another header, and took that for a fault of its own.

**Fix.** A follower runs no round of an edition that it does not know. The round stays in its log until the image or the ledger brings the manifest.

**Test.** `a_wiped_follower_runs_no_round_before_it_knows_its_manifest`, with a mutant. The seed that first showed it, 3791002875, passed with this fix alone.
