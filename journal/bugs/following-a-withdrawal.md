# Withdrawals that stayed open

**Found by** a model tester.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| In a stall the service never called a paid withdrawal final. | It first asked for a header behind the read barrier. | It takes the newest certificate. | `a_withdrawal_becomes_final_in_a_stall` |
| Once its snapshot had expired, `withdraw` failed at every rerun, and one with no id blocked its like for good. | The number is only in history. | If a certificate shows all withdrawals of that time paid, it is final, with no number. | `a_command_pays_an_id_once_with_any_journal` |
