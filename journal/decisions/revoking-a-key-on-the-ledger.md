# Revoking a key on the main ledger

A stolen account key [went on spending on the ledger](../bugs/a-replaced-key-came-back.md) after its owner had replaced it. A fix had to serve an owner whose key is offline, and one who has no coin on the ledger.
It could change no old block, and programs of 0.8.0 had to go on reading new ones.

| Option | Verdict |
|---|---|
| Sweep the address from a daemon | It only races the thief, and needs the owner key online. |
| A new kind of operation | 0.8.0 cannot decode a page of blocks that has one. Its `deposit` would then retry for ever. |
| A list of revoked keys beside the blocks, final at once | Simplest and quickest, but no real ledger changes its rules of spending outside blocks. |
| The ledger follows a head's records | It sees only headers, and one address can have different keys in two heads. |
| Set the new key there too | It needs a count of its own, which an offline file would have to guess. The owner can spend there anyway, and no new key could before. |
| **`Rekey` with no key, under a scope that stands for the ledger** | Chosen. 0.8.0 decodes it, the rule for spending is the heads' own function, and no journal has one, as the ledger refused them all. |

**It may be free.** A fee needs an entry, and a file that is kept for the day of a theft would die when that entry is spent. A customer with money only in the head could not pay at all.
So one exact body for each account needs no fee. It takes only unsold room, 8 to a block, which lets spam add about 2.5 MB of state a day. It has no interval, so a spammer cannot have the queue emptied and fill the journal again.
Spam or a flood can keep a free one waiting, so after two blocks `rekey` bids. [Any key can add that fee](../bugs/a-thief-held-off-its-revocation.md).
No rule can do without that fee. Keys cost nothing, so an owner with no coin and no helper sends just what each of a spammer's keys does, and any order gives it only its share of the room.
Ranking by what an account holds would not help: a thief has emptied it, and a spammer's coin can move from one account to the next. Work on hashes would be a fee that the spammer pays more cheaply.

**It counts from the next block.** The first design ended the key at once. But disputes run last in their block. A liar could hold a head's one place for a dispute with a contest that an account key pays, and void it with a revocation in the same block, in every block of the window.

**The head comes first.** The thief's best target is in the head, so nothing there waits for the ledger. If the ledger cannot confirm a later manifest, the change is still sent, and is reported as unproven.

**Cost.** The ledger's cache has a new layout, so its first start replays the journal. A revocation is for good: a first key that is set again in a head stays dead on the ledger.
