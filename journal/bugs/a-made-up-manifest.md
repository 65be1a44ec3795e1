# One member made up a later manifest

**Found by** a model tester, with a proxy that changed one member's answers.

**How it showed.**

- After an amendment had added an asset, the member showed it with three more decimals. A paying command with the first manifest and no ledger paid a thousand times the amount.
- In a head that was never amended, the member showed an edition in which its own second key replaced the honest member. `archive save` stored that manifest and a false snapshot, and then called honest members liars for good.
  `send` said that a stolen key had been replaced, when nothing was saved.

**Cause.** A later manifest keeps its head's id, so comparing ids proves nothing about it. The client handed it out as a plain `Manifest`, with a warning in a comment. The wallet's check took any manifest with the same keys, as if keys were all that a manifest decides.

**The rule.** A later manifest counts if the main ledger shows it, or if every head key of a trusted one has signed a header that names its hash. The client now returns a `ShownManifest`, which gives
the first edition, a proven one, or one `on_its_word`. The last is for readers that nothing ties to a head, such as a new archive, and for `balance`, which believes the amount too.

**An option that fails.** It would have been shorter to let a chain change its manifest only after a header that turns to it. But history need not have a certificate for that header, so the liar could make it up as well.
History now always keeps the certificate of a manifest's last header.

**Tests.** `tests/processes/made_up_manifests.rs`.
