# Setting a firm up with no edits

## The problem

A model tester played a new firm with release 0.9.0. A group with TLS, a watchtower and two wallets took about 32 commands, of which 3 were an offline deposit, and five TOML files that were edited or written by hand.
`configure` stopped at a node with no TLS, and nothing wrote a `wallet.toml`.

## What each change saves

| Change | Commands saved |
|---|---|
| `configure` makes three certificates, the watchtower's key and token, account keys and callers' tokens, and all the files | About 12, with the checks of the edited files, and all five edits |
| `card new` makes the head key and fuel key | 2 |
| `wallet serve --first` makes the journal | 2 |
| [`ledger pay --fuel`](paying-on-the-main-ledger.md) pays the node and the watchtower together | 1 |

The same firm now runs after 12 commands, 6 of which start its processes. The offline deposit still takes 3 more, so the like figure for 32 is 15. The tester got fuel from the faucet; paying it with an offline key adds 2.
A lone node with a watchtower and a wallet takes 9, and 12 with a look at the status, a deposit and a first payment. `tests/processes/joining/manual.rs` reads both lists from the manual, counts them and runs them.

## Options that were turned down

None of these was built, so they have no numbers.

- **A script for each machine that starts its processes.** It would lower the count by hiding commands, and a service manager should start them anyway.
- **`configure` makes the wallet's journal.** Its account keys are new, so `--first` looked true by construction. It is not: a firm that sets up its next head gets new keys too, and its callers would have old ids paid again. Only the operator can say it. A journal in the folder could also be copied over a live one.
- **All files in one folder.** Whoever copies that to the watchtower gives it the head key, and the nodes get keys that spend. So each program has a folder, and the test starts it where there is nothing else.
- **A private authority that signs each certificate.** It is one more secret to guard, and clients would still need a file. A self-signed certificate for each kind of server needs none.
- **Certificates that expire.** Clients pin them, so a date protects nothing that replacing the file does not, and an expired one at a watchtower stops the head.

## Running it again

The first design made whatever was missing. But the manual says to move folders away, and a second run would then have printed a new fuel address and a new account, whose keys no running program has.
So the order of writing carries the state. A folder's secrets come first, then its settings, and last the node's copy of the token that the two share.
Settings with no key mean a lost key, which is an error. The node's token with no folder means a folder that has been moved, which is left alone.
