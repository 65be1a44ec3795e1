# A lying member hung a client, or filled its memory

**Found by** a model tester, with Python and TypeScript behind a lying relay.

| The member sent | Cause | Fix |
|---|---|---|
| 1,000 made-up editions. `deliver` with a time-out of 2 s still ran after 40. | Each was tried, and each try hashed all before it. | Only those that a certificate names are tried, and the next. More than 256 are refused, and the reply and a receipt have bounds of their own. |
| Entries without end. A `Wallet` took 1.9 GB. | It kept them all. | It keeps the largest 5,000, which is more than it can merge at once. |
| Pages or `input_spent` without end | `prepare` had no deadline, and no pause. | It has both. Its merges are saved, so the next call goes on from them. |
| A false round of 122 MiB, which took 2 to 3 GB | It was parsed before any check. | The snapshot's receipt is checked first, and its count of transfers bounds what is parsed. |

**Left.** That bound allows each transfer its largest size. So for a true snapshot of 3,500 transfers or more, a liar can still have 128 MiB parsed, about twice the largest honest round.

**Cost.** `prepare` raises after 10 minutes, unless it is given longer.

**Test.** `test_hostile_members.py` and `hostile-members.test.js`.
