# `pay` took another head's answer for its own

**Found by** a model tester, on real processes.

**How it showed.** While a payment with no id waited, its URL went to the next head, which called it expired. The command signed another, and paid in both heads.
With two URLs, a node of the ended head made it say "nothing was paid" of a saved payment.

**Cause.** A command checked the head once, by the manifest. [The header that names a head](kept-transfer-rejected-in-the-next-head.md) was there, and no command sent it.

**Fix.** Paying commands and the wallet send it with every request, and a node checks it on every route but the status and the manifest. That refusal sends a client to its next URL.
Submissions alone would not do: `withdraw` would follow the other head's withdrawal of that number, and `sweep` would find nothing left there.
`withdraw --follow` ignored `--manifest`, and now names that head too.

**Cost.** Some 80 bytes a request.

**Test.** `a_command_stays_in_its_head_when_a_url_goes_to_another`.
