# Which defaults of commands and libraries are unsafe

A model reader listed the defaults of 0.8.0 that are not the safest choice. Each that loses money or pays an id twice by itself had to change. Any other change would break programs that follow the docs, for no gain.

| Default | Verdict | Why |
|---|---|---|
| No `--manifest` | [Changed](../bugs/a-member-chose-the-head.md), now for `withdraw --follow` too | One lying member was enough to pay a hundred times the amount. |
| A journal for each key file | Kept | An id belongs to an account, and its book stops a repeat under any key and journal. Another key with no `--from` is another account. One journal for each user would refuse the second of two firms' `invoice-7`, would hide the unfinished payments in today's journals, and is lost with a container's home folder. |
| No `--id`, also in a script | Kept | Every failure leaves the payment in the journal, and so does a result that cannot be written. It is made again only if the caller asks again after it was told of a success, which is also how one pays twice on purpose. A required id would be filled with a fresh random one, and that does pay twice after a failure. |
| Plain payees | Kept | [The money is the payee's](../bugs/what-a-payer-cannot-know.md) in any head, and no id is involved. |
| `exit` asks no node or watchtower | Kept | By default it closes nothing: it shows the snapshot, the amount and the risk, and needs `--yes`. It reads all data beside the kit. It exists for the case that no node is left, so a second flag would be in every runbook. |
| `pay --csv` expects no total | Kept | A file that is cut inside an amount is now refused. One that is cut between rows pays fewer, and the whole file then pays the rest once. |
| `WalletService` with no `head` | Kept | A call stays in the first head that answers it, and a wallet in the next head has adopted the old ids. A repeat takes two unrelated books behind one client's URLs. |

122 variants of two payment files, as spreadsheets and people save them, were read with `--check`. None gave another id, payee or amount. 52 were refused with their cause.
