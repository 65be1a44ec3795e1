# A wallet's reload kept its members' tokens

**Found by** a model tester, who replaced a node's token by the documented steps. The reload reported no fault, and the wallet stopped paying once the old token was gone.

**Cause.** Only `api.tokens` was read again.

**Fix.** A SIGHUP also reads the tokens, secrets and certificates for the members, the partner and the webhook. A file with other members is reported as kept.
The handler is now set before the journal opens, as an early SIGHUP ended the process.

**Test.** `a_reload_reads_the_members_tokens_again`.
