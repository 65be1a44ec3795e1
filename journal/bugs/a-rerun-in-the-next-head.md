# A payment with no id was made again in the next head

**Found by** a model tester. It timed out in a stall and was saved later. The head ended, the URL went on with the next one, and the advised rerun paid again.

**Cause.** The journal's record is named by details that include the head. **Fix.** A like record that is unfinished in any other head stops the command, which names its file.

**Test.** `an_unfinished_payment_with_no_id_is_not_made_again_in_another_head`.
