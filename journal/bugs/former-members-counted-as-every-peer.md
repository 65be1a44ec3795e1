# A restored node took former members for every peer, and closed

**Found by** a model tester, on real processes.

**How it showed.** Founders were restored from before a join, while the joiner was away. They greeted each other, and closed by themselves two snapshots short. A leaver's node, or a retired key, did the same to a wiped node or group.

**Cause.** A process starts under the manifest that brought its key. The note that it had heard every peer outlasted the change to the present members.

**Fix.** A change of members or keys clears that note, unless the process saw the change coming: its first *recent* view of the ledger lacked the manifest.
A group's nodes say which members they have heard, and take no mate's word about other ones. A leader that keeps the note can pass it on, as the new peers had nothing to show when the old ones last answered.

**Options and wrong guesses.** Always asking for the newest manifest's members is simpler, but a joiner that vanishes would then keep every member from closing. The first view of any age will not do, as a stuck gateway can show one from before the announcement.
Having signed the old manifest's last header was at first taken as enough. A model tester restored both founders from backups made while announcing, with no header of the turn on a crowded ledger. They signed a new last header, and closed three snapshots short.

**Cost.** A node that restarts between the announcement and the turn, and never meets the joiner, needs its operator's order. The group's health message changed.

**Tests.** `members::tests::closes` in the simulator, with the mutants `hear-former-members` and `hear-anew-at-each-turn`. The simulator changes no group's members, so no test of the project's covers the mates' part.
