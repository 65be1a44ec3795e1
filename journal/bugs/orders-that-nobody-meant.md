# Orders that nobody meant

**Found by** a model tester who played a payments firm. A Unix time as `until` locked money for 1,140 years. A customer's withdrawal with no `to` paid the firm.
A withdrawal to the address that a firm hands out in the head was final, and that firm saw nothing.

**Cause.** The wallet refused only what it could not carry out.

## Every field with a default or a unit

| Field | Slip | Decision |
|---|---|---|
| `until`, `valid_until`, `trade --until` | A time in s or ms, or 20270301 | Refused over 2,000,000 blocks ahead. A year's reservation is 1,576,800 blocks, and the smallest such slip is ten times the bound. |
| The same | A number of blocks, such as 180 | It has passed, so the order fails as `expired` and moves nothing. A 400 would be wrong for an order that only came late. The message now says that it is a height. |
| `--deadline-blocks`, `--valid-blocks` | A time | Refused over the same bound. |
| A withdrawal's `to`, also in batches, lists and files | It names a head | Refused. The error does not print the plain address, as pasting that would repeat the loss. |
| The same | Left out | Refused from a sub-account, whoever's token sends it. An account still pays its owner. |
| `amount` | Decimals, or a JSON number | It was refused with "invalid digit". The error now gives the form. |
| `created_at` | A number; a time in 1970 | The first is refused, now with the form. The second stays: an early date can only keep an order from being paid. |
| `asset`, also a price's | Left out | It stays the coin. The libraries leave it out for the coin, so it is meant. |
| `account`, `kind`, a capture's `amount` | Left out | Kept. The first has a default only where there is one choice, stray fields of another kind are refused, and a capture is bounded by its reservation. |
| A payment's `to` | It names no head | [Kept](../decisions/the-wallets-defaults.md#named_payees-judged-again). |

## Orders that were taken before

A 400 tells a caller that its id is unused, so a new rule must not answer for an id that 0.9.0 paid. `named_payees` had that very bug: once it was set, the resend of a paid order got 400.

| Option | Outcome |
|---|---|
| Turn a mistaken order into a look | A resend with a new token would no longer keep a pending order alive. |
| Carry the mistake into the engine's request | The engine knows no addresses as text, and every caller of it would change. |
| Look first, and let a known id go on as ever | Chosen. It costs one look, and only for a mistake. A wallet that cannot tell says `not_ready`. |

A partner's hand-over is not checked, as that order is pending already, and it names every payee with the head. A limited token gets the same refusal for others' ids, used or not.

## In the libraries

Signing needs no network, so Python and TypeScript can judge a height only by `valid_from`, or by its looks. Rust's low-level calls are the format's own, and cannot fail, so its client checks a transfer as it sends it.
The first such check stopped `headwater rekey`, which uses a huge `valid_until` as a nonce. So that height is checked only where money moves.

## Errors that named the wrong cause

The same tester found that a whole batch's 409 named nobody, and that a dated order blamed the clock in a stall. The other sites were:

- An undated order blamed "its turn", and a whole batch blamed catching up. All now name the stall.
- A whole batch's `conflict` or `not_found` had no place, and no error had one that a program could read. They have `index`.
- The 409 could name only the first payer that was short, so fifty would have taken fifty tries. It lists all.
- A barred wallet named its other accounts to a limited token.

**Tests.** `wallet::mistakes` and `wallet::causes`. The wallets' simulator checks each shortfall against its batch.
