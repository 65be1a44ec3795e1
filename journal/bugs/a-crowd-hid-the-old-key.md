# A crowd of sweeps hid the old key

**Found by** a model tester, and a second route by a model developer, reading the code.

**How it showed.** 64 strangers swept to a new address just before the old key did, and the old key's id was paid again.
After two changes of key no race was needed: 63 strangers who came later took the place of the first key.

**Cause.** A wallet reads only so many unlisted addresses, and went on as if the rest had paid nothing.

**Fix.** It notes that it has left one out. That account then refuses each id with no known ending, until the user says that all its former addresses are listed.
So does a look-up or cancellation that names no account, as `cancelled` might be false. A cache of 0.6.0 that was full counts as such a note.

| Option | Verdict |
|---|---|
| No limit | Each address is a feed that is read for ever. Strangers could stop the wallet all the same, with no message, or fill its memory. |
| Keep those that brought the most | The owner's sweep may be of one unit. |
| End the refusal with any `former` | Someone who lists one of two old keys would never see it. |
| Refuse in all accounts | Strangers could halt a wallet that pays, through an account that it never uses. |
| Refuse in that account | Chosen at first. Only sweeps before an account's first spend count, so none that pays can be stopped. But the id was paid again if its resend named another account. |
| Refuse in all, unless a whole journal was using that account before the crowd came | Chosen. A journal insists on its own old keys, so it is a new one that needs history to find them. |

**What is left.** Another journal's key can be swept to a running wallet's unused account, behind a crowd. Its id is paid again if the resend names another account.
The wallet sees just what it would of 65 strangers, so ending this would let them halt it at any time. It is a known issue.
Only the history of the last address tells the two apart, and strangers can add addresses for a unit each. So a fix must read them all while every account waits, which is that halt again.

**Cost.** For 65 units, strangers can make a new account need `no_other_former`. A new journal, or one with a gap, then takes no id in any account until that is set.

**Tests.** `sweeps_that_overtake_the_old_keys_do_not_hide_its_ids`, and `crates/sim/src/wallets/tests/crowds.rs`, whose stories pay twice without the rule.
