# A made-up edition in a kit disarmed a node or watchtower

**Found by** a model, reading the code, and then shown on real processes.

**How it showed.** A stranger wrote a kit under a next manifest with its own keys. With that in its data folder, a node took itself for a firm that has left. Neither it nor a watchtower contested a stale close, which won.

**Cause.** Operators copy kits into data folders, yet a kit there counted as the process's own word on the manifest. Its certificate then outranked every true one.

**Fix.** A kit counts only under a manifest that the settings, the log, the vault or the ledger shows. Until then a node keeps its certificate aside, and neither process writes over the file at once. A node moves such a file aside after a minute.

**Cost.** After a lost log, a true kit of a later edition counts from the first view of the ledger. No guard acts before that anyway.

**Tests.** `amending::kits` on processes, and the mutant `forget-an-early-kit`.
