# The checker could not upgrade from 0.8.0

**Found by** a model tester, running it.

**How it showed.** With `--upgrade-from` and a build of 0.8.0, the run failed in its set-up.

**Cause.** It gave `wallet init --first` only to the new program, and 0.8.0 needs that too.

**Fix.** It gives the option to any program whose help lists it.

**Test.** None in the suite, which has no old build. The checker was run with one.
