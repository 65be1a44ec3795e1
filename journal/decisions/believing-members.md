# What a wallet takes on a member's word

**Problem.** The wallet's promises held "if its members tell the truth", though the head's own promises let all members but one lie. The table is from reading the code. A proxy in front of a real
node (`tests/processes/wallet/lies.rs`) reproduced the first three rows, the date and the false rejection; the simulator, the two on listings.

| The member said | And the wallet | Now |
|---|---|---|
| `saved`, and sent nothing on | Told `saved` or `cancelled` for good | The id must be in a certified round, and a receipt must show that round saved. A certificate alone may be one that a liar hid. |
| A feed with an item added or changed | Ended an id, or posted money that never came | Items are made from the rounds. The feed only names them. |
| A feed with a transfer left out | Paid its id again | The tally, below |
| A listing with entries left out | Paid beside another wallet that had those | The tally |
| A listing with entries that are spent | Took history that is gone for empty | That excuse stands only once a round shows those entries spent after the gap. |
| History is gone, and ended long ago | Paid an id from the gap again | The date is the first kept header's. It may be a little later than the true one. |
| The head's time, or its paid withdrawals | Signed early, or said `final` | From a certificate |
| The head has settled, or the ledger has paid | Said `failed`, or `final` | From the ledger, or from a certificate |
| Another manifest, to a command | Took any history. Transfers name no head, so they ran in the true one. | `--manifest`, or a head that the journal knows |
| `rejected`, for a transfer that 0.4.0 left open | Paid again, as that has no memo | The rounds must show a rival, or its whole interval without it. |
| That it is saving, and dropped all | Waited for ever | It is left after 10 to 20 s with no id ended. |

Rounds are checked by the chain that statements and archives use, and receipts by their own verifier.

## Proving that nothing is left out

A header commits to each owner's total and to the round's transfers, and to nothing by address.

| Option | Verdict |
|---|---|
| Read every round | Complete, and the simplest. It costs 2.3 µs of CPU and 380 bytes for each of the head's transfers, whoever made them. After one year at 1,000 a second, a new key's first `pay --id` would take 20 hours of CPU and 12 TB. It is `read_all`, and the fall-back. |
| Compare the owner's total | An owner has many accounts, and money that came and went changes no total. |
| Ask every member | It needs all to be up, and a token from each. A command has one. |
| A commitment by address in the header | Every member would pay for it in every round, and stored history would not have it. |
| Read every round only while no entry is known | Sound only if all wallets follow the same entries from the account's first. A new key would still read the whole head, and an empty account would for ever. |
| **Tally the entries** | Chosen. |

An entry is made once and spent once. So a hidden transfer either spent an entry that the tally still has, which the sweep then lacks or cannot spend, or made one that is
later spent with no origin. If the tally is exactly what a saved sweep spent, the wallet has read every transfer that is linked to its money. The check needs nothing from the member, and no new route.

A memo is believed as it is read, before any audit. So a member that hides the sweep from a stolen key can have the thief's later cancellation believed.
What else is left is money that is linked to none of that: say, a deposit that was paid out to the last unit, then a new deposit, and a new journal. Only reading every round finds it.

A shortfall does not say which member lied, and history that is gone causes one too. So the answer is to read every round, and not to blame. Only a listing that does not fit whole rounds is a lie for certain.

A former address gets no sweep, so what it had at its move must be seen spent. One that never moved, and a settled head, have their rounds read whole from the oldest unspent entry on.

A token with `accounts` can read no rounds. It needed no thought after all: it cannot open the WebSocket, so it never could pay with an id. A version 1 header names no payers, so such a round is believed as far as
its signatures allow, as in a statement. A wrong payer leaves an entry in the tally, and the wallet does not pay.

In the simulator a member drops spends and entries at random, and misdates listings. With the audit removed the seeds pay twice. Each smaller rule has a story that fails without it, and no seed may have an honest member doubted.

The first 1,000 seeds passed, and 40,000 found four holes:

- A journal that had read an address's move as its own forgot what was unspent then.
- A former address with no move was not checked at all.
- Read a second time, a former key's true cancellations passed for a thief's. A move now counts from its snapshot.
- A standby that had lost endings called an id pending once it had read to the end. Only a sweep proves an end, so it no longer does, and still hands the order to its partner.

After those, and a loan that two wallets both repaid, 200,000 seeds passed.

**A wrong guess.** Proofs were expected to slow a first run down. Rounds are binary, and a page of JSON now only points at them, so a busy account is read faster than before.

## What it costs

Three members, all files in memory, on a busy machine, so the figures are CPU time. One account made 300,000 payments from files, while another made 800 single ones in the same rounds.

| Three runs each | Before | Now | The member, before | Now |
|---|---|---|---|---|
| First `pay --id` of the busy account, s | 9.2, 9.3, 9.2 | 7.1, 5.9, 7.4 | 3.8, 4.0, 3.7 | 1.3, 1.0, 1.2 |
| The same of the other, s | 0.15, 0.13, 0.16 | 0.44, 0.38, 0.44 | 0.12, 0.11, 0.13 | 0.32, 0.28, 0.32 |
| That with `--read-all`, over 682,000 transfers (two runs), s | | 1.57, 1.56 | | 1.09, 1.01 |
| Its next run, ms | 43, 39, 45 | 50, 38, 45 | | |
| The service at 3,000 to 5,000 a second (four runs), µs a payment | 109, 123, 118, 118 | 129, 120, 141, 137 | 47, 48, 52, 49 | 54, 49, 56, 52 |
| At 50 a second (two runs), µs a payment | 900, 1,050 | 2,200, 2,050 | 1,850, 1,800 | 2,550, 2,400 |

The second row is the price of proofs by whole rounds: an account pays for all that shared a round with it. Merkle proofs of its own transfers would need a new route, and would prove no payer and no deposit.

An answer waits for two requests side by side: the round, and one receipt. One pair serves all the answers that came meanwhile, so the cost is per round. The feed then finds those rounds at hand.

## Journals of older releases

0.5.0 and 0.4.0 believed their member, so their journals may have endings that never were, and lack some that were.

| Option | Verdict |
|---|---|
| Believe them | The first choice, as it spares the upgrade any reading. A lie told to 0.5.0 then stays true for ever. |
| Start afresh | Loses the ids' text, and all endings from history that is gone. |
| Mark each record as proven, in place | Needs deletion from a cache that has none, and a mark that stays with every id. |
| **Put the cache aside, and fill a new one** | Chosen. A false ending is simply never copied. |

An old ending is copied if the feeds show it, or if its snapshot is gone. Absence from a feed proves nothing, so any other has every kept round read, where a payment with no memo is found by its transfer.
What is still missing after the audit is dropped and named. Its order is not taken up, as the caller may have paid another way. If that was a payment and some history is gone, only its snapshot may be false, so the journal
no longer vouches for that history. A command's file for one id is held against its round at each use.

The price is paid once. A service that 0.5.0 had left with 200,000 payments was paying after 12.5 s (one run, `quick` profile, busy machine). If the members have dropped history, it reads all kept rounds, as a new journal would. Meanwhile orders wait, and old ids are told as they are confirmed.

One seed in eight of the simulator now turns journals into old ones, with records left out and made up. 120,000 seeds found one hole: a false `head_settled` outlived the memo that contradicted it, once the head had settled in truth. After that, 240,000 passed.

## A wallet with no ledger

It took its member's word that the head had settled, and that a withdrawal was paid. One liar could have it say `failed`, and free ids that were then paid.

| Option | Verdict |
|---|---|
| Require `ledger` | Stops every existing wallet and script at the upgrade. |
| Believe all listed members together | A command lists one, and all that a wallet lists may lie. That is enough for history that is gone only because the wallet then refuses to pay. |
| Believe the owner's own member | A member's API does not prove which member it is. |
| **Tell only what a certificate shows** | Chosen. |

A `last` header shows that nothing later can be saved, so a cooperative end needs no ledger. A running head's headers show its paid withdrawals.
What breaks is the time after any other close, and a withdrawal that is paid while the head stalls or ends. Those ids stay open until `ledger` is set, and their replies say so. A command fails with the same advice.

## Why `read_all` was not the default

It [is now](reading-every-round.md), and the service [needs `ledger`](../bugs/a-wallet-needs-the-ledger.md).

Nothing that is signed ties an address to its rounds, so only a round's transfers show that it has none of the address's.

| Cheaper idea | Why it fails |
|---|---|
| Read only the headers, and the rounds in which the owner's total moved | A payment between one owner's accounts moves no total, nor does money that comes and goes in one round. |
| Read whole only from the journal's start | The ids at risk were paid before it. |
| Sample the rounds | Finds a hidden one with the sample's own probability. |
| Chain each sweep's memo to the last | An account that has paid out its last unit has no entry to chain from. Keeping a unit back would refuse a payment of the whole balance, and a liar could still show the account as new. |

The sweep from a stolen key could be guarded in part, by believing a former key's cancellations only after the audit. That is not built. A standby never sweeps, so it could never list them. It would not help once
the swept money is all paid out, and the thief can write the same memos before the sweep.

## Choosing a member

Each member's nodes are reached through the shared `Failover`. The choice among members is the wallet's own, as it answers another question. `Failover` is for copies of one server: a refusal is final, one error stands
for all, and a slow server is left after 250 ms. Members may lie. So no refusal is final, history is gone only if every one says so, and reads follow the member that has the wallet's transfers, which is left for what it does.

## The other conditions

| Condition | Can code enforce it? |
|---|---|
| A resend keeps its `created_at` | Partly, and now it does: a wallet notes the date of an id that it refuses or gives up. One that never saw the id, with the history gone, has nothing to compare. |
| A wallet is told of each account | No. Two keys share no fact but those that it already checks. |
| The ledger's word | No. It signs nothing. |
| A command's first manifest | Wherever the user names the head: by `--manifest`, or by a payer's or payee's address as the commands print it, which has 64 bits of the head's id. With plain addresses and a new journal, all that the command knows came from its member. A member's funds key as the owner is no anchor: a made-up manifest leaves that card out, and the payer then looks like any outside owner. Refusing such a run would stop every script of 0.5.0's that pays a plain address. |
| Older journals | Not where history is gone, and a false status that they told cannot be taken back. |
| One honest member, or node with the data; a copy of history | No. They say who is left. |
| No twins, and no retired node with its folder | No: [a node that is cut off cannot know](group-rules.md#slack-watchtowers-and-twins). Those that it can see are reported. |
| Finality, inclusion, floods, and reaching the ledger | No. They are the ledger's and the network's. An erased final block stops the member. |
| The fuel reserve | It is enforced: no member signs without it. Only a thief with the key can take it later. |
| Outside owners | No. Somebody must be there to pay a fee. |
