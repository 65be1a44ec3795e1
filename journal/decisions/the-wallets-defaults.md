# The wallet's defaults

A model tester listed defaults that are the less safe choice. We changed each one that, by itself, lets money be lost or an id be paid twice.

| Default | Decision | Why |
|---|---|---|
| `init --after` follows a head that the ledger lacks | Needs `--other-ledger` | That head may be open, and both wallets would pay. |
| A stale journal is taken | Needs `--credited` | It cannot know who read later. Its missing ids get 410, so none is paid twice. |
| `own = true` in the sample file | Commented out | Copied to another firm's member, it lets that hide income. |
| A webhook posts only the coin, at the account's own address | Kept, but a move now refuses to leave the rest behind | An older receiver would credit 5 bonds as 5 coins. Turning it on later posts all that was passed, so nothing is lost within a head. |
| `named_payees` is off | Kept | The money is the payee's, whom the head's end pays on the main ledger. Turning it on would refuse the orders of every program that uses plain addresses. The sample file has it on. |
| An account with no `owner` | Kept | It takes a stolen key too, which can spend the balance with an owner or without. An owner changes the address, so such accounts could not follow a new rule without moving their customers. |
