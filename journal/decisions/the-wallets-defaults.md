# The wallet's defaults

A model tester listed defaults that are the less safe choice. We changed each one that, by itself, lets money be lost or an id be paid twice.

| Default | Decision | Why |
|---|---|---|
| `init --after` follows a head that the ledger lacks | Needs `--other-ledger` | That head may be open, and both wallets would pay. |
| A stale journal is taken | Needs `--credited` | It cannot know who read later. Its missing ids get 410, so none is paid twice. |
| `own = true` in the sample file | Commented out | Copied to another firm's member, it lets that hide income. |
| A webhook posts only the coin, at the account's own address | Kept, but a move now refuses to leave the rest behind | An older receiver would credit 5 bonds as 5 coins. Turning it on later posts all that was passed, so nothing is lost within a head. |
| `named_payees` is off | Kept | The money is the payee's, whom the head's end pays on the main ledger. Turning it on would refuse the orders of every program that uses plain addresses. See below. |
| An account with no `owner` | Kept | It takes a stolen key too, which can spend the balance with an owner or without. An owner changes the address, so such accounts could not follow a new rule without moving their customers. |

## `named_payees`, judged again

A model reviewer asked again why a wallet pays an address whose owner "may never see the money".

| Option | For | Against |
|---|---|---|
| On for all | No payment reaches someone who does not look in this head. | Feeds, reports, statements and `keygen` show only plain addresses, so every refund to a payer is refused. So is each program that follows 0.9.0's docs, which say that any head takes a plain address. |
| Refuse a plain payee whose owner is no member | Members' addresses keep working. | Outside owners are the payees that a firm has most of. |
| Refuse a plain payee that has no money in the head yet | It catches the stranger. | It also catches every first payment, and costs a proven read for each new payee. A limited token would learn who has money. |
| Off | A caller can mean it, and the money stays the payee's: its key spends it at any member, and the head's end pays it out. | A payee may find it late. |

It stays off. A [withdrawal to an address that names a head](../bugs/orders-that-nobody-meant.md) is refused, as that address says itself that its owner looks elsewhere. A plain one says nothing.
