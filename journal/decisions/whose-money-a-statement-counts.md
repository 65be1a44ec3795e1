# What a statement counts, and how it books it

## The problems

Three trials of 0.7.0 on real processes gave statements that added up and were still wrong for a bookkeeper.

- A transfer that two addresses signed had legs of 1,000 and 900. The leg of 1,000 was booked as two `received` lines, of 100 and 900, beside a `pooled` line for the whole input.
  The lines were the feed's movements, which split an output into new money and change, with the word `change` dropped.
- An owner's statement and balance counted money at the owner's key with a stranger's account key. The stranger could take it back.
- CSV put U+2060 before any payment id that did not start with a letter, or started with a month. None of 4,000 ids matched the payroll.

## Transfers with several payers

| Option | Verdict |
|---|---|
| One net line for each address | It agrees with the feed, but the leg of 1,000 and its reference vanish into a line of 100. |
| Every output whole, as `received` | The legs are right. But an address that pays in 1,000 beside another's 1 can show `received 1001`, where the feed says 1. |
| **Outputs with a reference whole, the rest netted, all as `pooled`** | Chosen. Legs can be matched, the sum for each address is the feed's, and `received` is only ever new money. |

## Owners

| Option | Verdict |
|---|---|
| Leave out the addresses that are not listed | The closing balance could no longer be checked against the total that all members sign. |
| Keep their lines, with a flag | Every program that adds up `amount` would go on counting them. |
| **Keep their lines, with other kinds and other columns** | Chosen. An old reader sees an unknown kind and an amount of 0. |

The cost is the opening balance. A header states a member's total, but not how it is divided. So a member's own statement now finds its opening balance
as any other does: from history, by counting back from the present, or from `--opening-balance`. The signed total checks the result at both ends.

## Ids

The mark is for text that a stranger wrote. An id comes from the reader's own wallet, starts with a letter or digit, and has only `._:-` besides, so it cannot be a formula.
It is now written as it is. One that breaks that rule, which only a faulty wallet could send, still gets the mark.
A second, exact column was the other option. It would have left `payment_id` useless for the join that it is for.

## Tests

`own_money.rs` failed against 0.7.0, and `an_id_in_csv_is_exact_and_never_a_formula` covers the ids.
