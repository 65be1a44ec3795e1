# Addresses that name their head

## The problem

An address is only keys, so it is valid in every head. A payer who belongs to two heads paid a firm in the one where that firm is no
member. The transfer was saved, and the firm had no node there to see or spend it.

## Options

All were reasoned, not built.

| Option | Verdict |
|---|---|
| Put the head into the address that is signed | The members could enforce it, but transfers, ids and every stored entry would change. |
| Refuse owners who are not members | Customers who hold their own keys are such owners. |
| A readable suffix, `hw1…@head` | A double click selects only the first part, which is a valid plain address. |
| The head in the Bech32 prefix | Programs that check for `hw1` break, and the alphabet differs from a fingerprint's. |
| **A second kind of text, with 8 bytes of the head id under the checksum** | Chosen. It adds 13 characters, cannot be cut off, and older programs refuse it. |

Eight bytes guard against mistakes, not against someone who grinds a head id. Such a person could as well hand out a plain address.

## Failing closed

The name never reaches a member in a signed transfer, so each place that takes text must check it. To make a forgotten place
harmless, the plain `Address` type refuses named text, and `HeadAddress` gives up its keys for paying only in exchange for a head id.
Python and TypeScript keep addresses as strings, so there it is signing that refuses a named one.

API replies and the `address` field of `--json` stay plain, because programs compare them with what they have stored. `keygen` knows
no head, and prints a plain address for the main ledger.

## Padding

Bech32 leaves spare bits in the last letter. Rust ignored them, so one address had several spellings, which Python refused.
TypeScript refused them under another error's name. All three now agree, and `vectors/addresses.json` has both cases.
