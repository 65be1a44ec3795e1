# `send` swept to an address that had spent

**Found by** a model tester. The new address made one payment while the sweep was away to be signed, so history did not tie the two, and an id was paid again.

**Cause.** Only `sweep` checked the target. **Fix.** `send` checks it too, and has `--to-used`.

**Test.** `a_used_address_is_swept_to_only_on_purpose_and_then_keeps_its_former`.
