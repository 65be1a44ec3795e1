# The libraries said less than they knew

**Found by:** A model that played a payments firm, on real processes.

## A call that half paid

**How it showed:** Row 1,200 of 1,500 had a mistyped address. `pay_all` paid 1,000 rows, raised with no results, and blamed `payments[199]`, which was paid.

**Cause:** Any error of one request ended the call, and dropped all earlier results. So did a lost wallet, a lost token and a lasting rate limit.

**Fix:** A call that may have done anything returns a result for each row. The wallet's error names a bad row by `index`, so the call sets that aside and sends the others.

| Option | Verdict |
|---|---|
| Check all rows before sending any | Only the wallet knows its accounts, assets and old ids. It is done only for what needs no wallet: repeated ids, and values that JSON cannot carry. |
| Raise, with the results on the error | A caller that does not know of them still sees only a failure. |
| Call an unanswered row `Refused` | That invites paying it another way, though it may be paid. |
| Call it `pending` | A pending order ends with no caller, and this one may never have arrived. |
| **A report that is `unknown` and not final** | Chosen. Callers already resend whatever is not final. |

Resending the rest after each bad row would send half a million orders for a batch of 1,000 bad ones. With the rest in halves it is about 9,000.

## Fields that were dropped

**How it showed:** A customer with 45.00 EUR showed only `available=0`.

**Cause:** The libraries' types were written by hand, and nothing held them against the OpenAPI files. [One such field](the-libraries-dropped-other-payments.md) had been mended by itself. A settled head's returned offers, a statement's unit and most of both statuses were lost too.

**Fix:** A test in each library walks the files. Passing unknown fields through would have needed no test, but amounts would then arrive as untyped text.

**Wrong guess:** The test seemed to show that a receipt's descent can have a whole header, which two libraries could not read. No node sends one there. The file said too much, and was corrected.

## Heights that were times

A Unix time as an offer's `until` locks money for centuries. Signing is offline, so the libraries cannot compare it with the ledger's height. They compare it with `valid_from` if there is one, and otherwise refuse from 10^9 on. A check at delivery would know the height, but only on a member's word, and would also refuse a resend.

**Tests:** `clients/cases/batches.json` and `fields.json`, and each library's tests of mistakes.
