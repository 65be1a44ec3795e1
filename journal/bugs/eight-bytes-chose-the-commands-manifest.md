# Eight bytes chose the commands' manifest

**Found by** a model reviewer, by reading. The libraries were mended first.

**How it showed.** With no `--manifest`, `pay`, `withdraw`, `deposit`, `rekey` and `statement` took the member's manifest if an address named its head.

**Cause.** Such an address has 8 bytes of the manifest's hash. The manifest's author chooses its nonce, so about 10^10 hashes give it a second one with only its own keys. Its member could then prove anything.

**Fix.** Those commands need `--manifest`. With `--own-member` the member is believed anyway, so there the address still does, and only keeps a mistyped URL from choosing another head.
`send` goes by the whole id in its file, and `sign` shows 160 bits of that.

**Cost.** A script that named its head only by an address must set `HEADWATER_MANIFEST`.

**What would not work.** Asking the main ledger, as the author can open the second head there too.

**Test.** `no_command_takes_the_members_manifest_by_an_address`.
