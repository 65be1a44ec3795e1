# `HeadwaterHalted` paged a firm that had left

**Found by** a model, reading the code.

**How it showed.** A leaver keeps its node running, and its condition is `halted`.

**Cause.** The metrics did not say why.

**Fix.** The gauge `headwater_has_left` silences that alert.

**Cost.** None.

**Tests.** The case "a firm that has left" in `alerts.test.js`.
