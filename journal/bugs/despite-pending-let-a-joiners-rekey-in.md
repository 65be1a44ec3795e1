# `--despite-pending` let a joiner's `rekey` close the head

**Found by** a model, reading the code.

**How it showed.** One firm left and another joined. The leaver approved with `--despite-pending` while it had a `rekey` of the joiner's account. All agreed, the joiner signed nothing, and the head stalled.

**Cause.** That flag is for a leaver's own transfers, but it also switched off both [looks for such a `rekey`](a-joiners-late-rekey.md). A test on processes used just that to play lying members.

**Fix.** The flag no longer touches those looks.

**Cost.** A joiner whose `rekey` stays `pending` must wait for it, or join with another funds key.

**Tests.** `nobody_approves_a_joiner_whose_money_a_strange_key_could_spend` demands the refusal, where its predecessor showed the stall. The joiner's own check against liars is now in the simulator:
`a_joiner_signs_nothing_if_members_that_lie_have_let_a_strange_key_in`.
