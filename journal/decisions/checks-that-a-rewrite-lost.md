# Checks that a rewrite lost

**The problem.** The wallet's simulator was rewritten along with its engine, and passed some 750,000 seeds. Read beside the one of 0.7.0, it asked for much less.
Any gap in history excused every id, several checks were gone, and so were four files of stories. I expected to restore them and find nothing. They found ten faults.

## The checks

| A wallet must | Seen to fail with |
|---|---|
| Refuse, stop or reopen an id only if a gap reaches its `created_at`. A head with no archive is a gap up to its adoption, and no further. | `wallet-doubts-every-date`, `wallet-hands-on-no-date` |
| Keep an unpaid ending, also in the next head. | `wallet-hands-on-verdicts` |
| Tell one only once the head shows it. | `wallet-tells-verdicts-unwritten` |
| Know each balance, after others have paid in and spent. | `wallet-tells-old-funds` |
| Write nothing while idle. | `wallet-rewrites-its-rows` |
| Answer a look just as it answered the final resend. | `wallet-makes-looks-wait` |
| Give a payout to withdrawals alone, with its number. | `wallet-gives-payments-a-payout` |
| Be barred only for what history bears out. Every other refusal needs its reason too. | `wallet-bars-any-command` |
| Send and tell nothing after a write has failed. | `wallet-ignores-failed-writes` |
| Blame only a member that has lied. | The story of rival chains, until it counted as a lie |
| Correct only an old ending that is false. | Seed 1,016,193, as below |

All wallets now also pay side by side at the end. Rough worlds add refused writes, broken connections, members that are silent, partial payouts, heaps of entries, and one id sent to all wallets.
The old disk refused no write either. None of the older seeds that a test replays is rough, and the new phase comes last, so those seeds still tell their old stories.

## What they found

| Fault | The rule now |
|---|---|
| A former key was swept to an address that had only returned a loan. That counted as use, so the key was never asked for, and its id was paid twice. | Returning a loan is no use. |
| A service's memos were ignored after a sweep away, though the firm had gone back to that address. A command paid its id twice. | They count at any time. A thief's old memo can so bar commands until a service has run once, which is the smaller harm. |
| After a head that never saved a round, a wallet with no journal paid an order that had failed there. | A source that was read counts, even if it was empty. |
| `head_settled` became `stopped` in the next head, in 15 of 4,000 seeds. The order lost its date on the way, and so looked older than any gap. | The date is kept with the ending. |
| `head_settled` became `cancelled`, in 19 of 4,000, if a journal still had a cancellation pending. | All that was pending fails as `head_settled`. |
| While any order was pending, every balance came from a purse that nothing listed again. A busy wallet never showed new money. | Asking for a balance lists that address again if it has pending orders. Otherwise a member gives it. |
| The feed of a reused address ended at its first sweep. | A sweep hands the account on if its sender had it then. That also keeps out a thief whom 0.7.0 let in at the next change of key. |
| An idle wallet wrote the same row twice a second. | A row that has not changed is not written. |

For balances, I turned down listing each paying address on a timer. With 100,000 addresses that is a listing for nearly every payment, whether anyone asks or not.

Other failures were the simulator's. It put 140 entries into a head with room for 96. And a thief can link an id in the next head before the wallet links `head_settled`, so that one change of an unpaid ending is allowed.

Four of my checks asked too much, in 23 of the first 130,000 seeds. The old simulator had no next head, and forged no memo where history was lost.

- If the sweep away from a former address is gone, a thief's later payment there looks like the firm's. The wallet then reports a conflict, and corrects an old journal's cancellation. Calling a paid id cancelled would be worse.
- A command doubts an hour more than a service. A service that goes on with its journal repeats its `stopped` until it has caught up.
- A head with no archive is a gap with no end until it is adopted.
- Only a journal has `head_settled` in the old head, so a look finds nothing once that is damaged.

## Stories that have no meaning now

Lending to empty accounts, hourly sweeps, the limit of 64 former addresses, and dates on listings went with the old engine. So did the stories in which a listing hid another wallet's entries, as paying once no longer rests on listings.
An idle wallet merges nothing now, so the story of 20,000 small entries has them merged as payments go on. The list of ended ids no longer depends on who sent a sweep back.

## A reused address that was swept last

If a firm went back to an address, and later swept another former address to its next key first, the reused address's feed ended at its first sweep. Release 0.7.0 kept the payments up to the first
that the late sweep left behind. That needs every entry of the address, which the reader of memos does not see, so we first listed it as a known issue.

It does see each sweep's inputs, and the feed knows each payment's entry. So the feed now has all of the second turn, and after it just the payments whose entries reached the present address.
That needs no tally, and also keeps a payment that came after one which was taken back. A wallet remembers 16,384 such entries for an address, and leaves out any more.

## The sweep

Seeds 2,000,000 to 2,299,999 took 404 s on five cores, in the test profile (the workspace at `opt-level` 1, its dependencies at 3). No id was paid twice or after an unpaid ending. Eight seeds failed.

| Seeds | Cause | Now |
|---|---|---|
| 4, such as 2,074,397 | The engine. In the next head, the link that adopted a former address's old memos was gone. The wallet was barred until that address would be listed, which it already was. | A listed address is also read in an earlier head where it has swept. |
| 2 | The command's hour, as above. | Allowed. |
| 2,277,769 | The adoption of a head with no archive was gone, so a standby could put no end to that gap. | Allowed, for a wallet that does not pay. |
| 2,036,772 | The calm ended while an id was pending for a second order. That was one more check that the rewrite had lost. | It waits until nothing is pending. |


Of the next 160,000 seeds, from 3,000,000, one failed. In 3,053,812 a paid id read `insufficient_funds`, by a thief's memo at a former address. The sweep away was in a gap that the wallet did not count,
as happens when an old journal has its endings. Any history that was skipped at a former address now puts its later unpaid endings in doubt.
With that, 80,000 seeds from 4,000,000 passed.
