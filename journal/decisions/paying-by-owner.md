# Paying by entry, by owner or by member

## The problem

400 heads of 2 million entries hold 800 million. A ledger transaction makes at most 300 outputs, and a block has 300
transactions, so paying each entry takes thousands of blocks. A member must not wait that long for its money.

## The options

- **By entry.** The header commits to every entry, and pages of 256 pay them.
- **By owner.** The header commits to each owner's total, and pages of 256 pay those.
- **By member.** The header lists each member's total, and `Settle` pays them all. A firm's desks and customers hold
  account keys under its funds key. Only those who are their own owner need a page.

## What was measured

`cargo run --release -p headwater-ledger --example mass_exit -- payouts`, on the real core. The heads have the sizes of
`workloads/mass-close.toml`: 3,000 members and 2.18 million signing keys. The window is 60 blocks, half the closes are
stale, and each head keeps 4 pages in flight. Blocks count from the first close.

No second contract was written. The options differ only in what a page's leaves stand for, so each ran as that many
leaves through the real `Fanout`. Under the first two, a member is whole only once the last page is paid.

| Paying by | Leaves | Transactions | Every member whole by block | Everyone paid by block |
|---|---|---|---|---|
| Member, nobody in self-custody | 0 | 1,000 | 63 | 63 |
| Member, 1% of keys in self-custody | 21,800 | 1,404 | 63 | 64 |
| Owner, each key its own owner | 2,180,000 | 9,704 | 131 | 131 |
| Entry, scaled to 2,500 a head | 1,000,000 | 5,000 | 76 | 76 |
| Entry, scaled to 10,000 a head | 4,000,000 | 17,000 | 116 | 116 |
| Entry, scaled to 20,000 a head | 8,000,000 | 32,600 | 168 | 168 |
| Entry, 2 million a head: **extrapolated, not run** | 800,000,000 | 3,126,000 | about 10,500 | about 10,500 |

The entry rows are scaled down because the ledger keeps every output in memory. They rise by 52 blocks for each 10,000
entries a head, which is what full blocks give. At 20 seconds a block, the last row is 58 hours.

Full blocks would have paid the owners in 29 blocks after the window, and it took 68. The four largest heads have 196
pages each and offer 4 a block, so they went on alone after the rest had finished. That fixed 4 is this measurement's
own: a member's guard doubles its pages in flight while blocks take them all.

## The choice

By member, with pages for other owners. The exit is the window and three blocks, whatever the heads hold. `Settle`
needs no data but the header, so one certificate is all that a member must keep.

The price is custody: when a head ends, the funds key is paid for its accounts, and the firm owes its customers.
Whoever does not accept that is their own owner, and gets a page.
