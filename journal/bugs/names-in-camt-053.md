# camt.053 gave a line two names, and two statements one

**Found by** three model testers, on real processes. Importers skip a name that they know, so each of these books money twice, or not at all.

| What happened | Cause | Now |
|---|---|---|
| A credit had another `AcctSvcrRef` once the statement also listed its payer. | Lines were counted within the statement. | They are counted for each address, so names in a statement of one address are as before. |
| Statements with other accounts, or of two quiet periods, had one `Id`. Quiet ones were dated before their period. | Both came from the two snapshots alone. | The id covers the accounts, the times and the payout. The dates are those that were asked for. |
| Every order whose id was lost had the `EndToEndId` `?`. | The table's mark was passed on as text. | It is `NOTPROVIDED`. |

**Cost:** a statement that is made again has another `Id` than under 0.8.0.

**Tests:** `a_camt_line_has_one_name_whatever_else_is_listed_and_no_made_up_order_id`, `quiet_periods_have_their_own_dates_and_ids_in_camt`.
