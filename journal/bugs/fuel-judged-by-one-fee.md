# Fuel was judged by only one of two dispute fees

**Found by** a model tester, on real processes.

**How it showed.** With a lower fee, a new fuel key could not pay for a contest at the old one, a joiner stalled the turn, and `exit` waited for ever. With a higher fee, a member that had taken its fuel back saved payments that it could not enforce.

**Cause.** Until the turn is final a dispute can cost either fee. Each check looked at one, and only once. The turn also replaced the whole guard, which dropped the old fuel key and, after a restart, the approved manifest.

**Fix.** Approvals, `configure` and `exit` go by the dearer manifest, and approvals check joiners' fuel keys. Nodes and watchtowers share `Guard::too_dear`, so neither lets a header through whose fee it cannot pay.
The guard outlasts a turn. It changes its fuel key once the turn is final, or as soon as the old key cannot pay.

**Options and wrong guesses.** Keeping the old key in any case is wrong: it may be going because it was stolen, and the thief could empty it.
The test that such a member can still leave found another bug. The guard kept the *coming* fee aside for `Settle`, so a member that could not afford it sent no `Close` at all.

**Cost.** A joiner must have its reserve before the members approve.

**Tests.** `members::tests::fees`, with the mutants `sign-at-any-fee`, `drop-the-old-fuel-key` and `keep-a-drained-fuel-key`, and `amending::exits` on processes.
