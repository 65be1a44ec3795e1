# A wallet kept an old key, and the sweep's history was gone

**Found by** a model tester, on real processes.

**How it showed.** A standby was down during a change of key, and for longer than `keep_days`. It then served the old address's feed, with a thief's payment and without the customers'. After a restart with its partner down, it took over, and paid an id again.

**Cause.** Only the sweep stopped the feed. The wallet had seen its partner's new address, but kept that only in memory, and used it only to stay a standby.

**Fix.** The journal keeps that address, and the wallet does not start until it lists it. The account's feed is refused, and after a start every feed waits until the partner has been asked once.

**Still open.** A wallet that never sees its partner pay cannot know. Its entries were spent in the gap, but so are they when a partner pays with the same key. Refusing every feed after a gap would stop those wallets for good. It is a known issue.

**Cost.** A wallet that was pointed at the wrong partner, in the same head, needs a new journal. The first read of a feed waits for up to 1.25 s more.

**A key that is added after a long stop.** The same tester found that its `since` counted only as far as the journal had read. It now counts as far as the wallet's unspent entries vouch for.

**Tests.** `tests/processes/wallet/late_keys.rs`, with the known issue.

**A sign that outlasts history.** Only an unspent entry outlasts history. `sweep` could pay one unit to an address that no key spends, derived from the old key's secret so that no stranger can forge the sign.
It was not built. It burns a unit, a limited token cannot list that address, a sweep back cannot take the sign away, and earlier sweeps have none.
Nor can a sweep that the owner key signs, as for a lost key, derive it. An address that needs no secret would let any stranger stop a wallet with a gap, for good, and a sign that can be spent, the thief would spend.
With no sign, the wallet sees just what it would if its key were still good, where it must serve its feed.
