# The page's big figures counted only the coin

**Found by** a model tester, in a browser on real processes. With 5,000.50 EUR being withdrawn, "Funds in transit" was 0. A firm with only EUR read "If I left now 0".

**Cause.** Other assets had been added only to the small print.

**Fix.** One function words every amount on the page, with each asset that is not 0.

**Test.** "the big figures count every asset", in `tests/monitoring/closes.test.js`.
