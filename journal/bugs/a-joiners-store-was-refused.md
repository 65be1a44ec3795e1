# A joiner's new store was refused

**Found by** a model tester, on real processes. Every joiner was told that its empty store was "not the store that this member's history went to".

**Cause.** A new disk in an older head may replace a lost one, so an empty store may be a bare mount point.

**Fix.** If no manifest on the ledger has the firm's funds key, no earlier disk can matter, and the store is taken as a founder's is. The node's own manifest cannot tell, as a firm may keep that file long after it has joined.

**Test.** The joiner in `one_firm_leaves_and_another_joins` has a store, and must use it.
