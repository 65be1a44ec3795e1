# A library calls a `whole` batch refused after a lost reply

**Open. Found by** a model, reading the code while it mended [a like bug](a-begun-batch-was-refused-whole.md).

**How it showed.** A scripted wallet read the batch and hung up. The resend got 409, which `pay_all` raised. That says that no id was taken, though the first wallet may come back and pay.

**Cause.** The libraries ask on past a 409 only after they have had reports. A try that was sent and got no reply does not count.

**Fix.** None was tried.

**Test.** Python's `test_nor_is_a_whole_batch_whose_first_reply_was_lost`, expected to fail. Rust and TypeScript have none.
