# Half an emoji stopped `payAll` for good

**Found by** a model tester, on real processes. One reference of 2,500 was cut with `slice`. At every call, 1,000 orders were "may be paid", 500 were not sent, and none was blamed.

**Cause.** TypeScript wrote the lone surrogate as an escape. To the wallet that is an error of syntax, which names no order.

**Fix.** Each text is checked before anything is sent, and the error names the order, as in Python. Rust's strings cannot hold one.

**Cost.** One search of each text.

**Test.** "half an emoji is named before any order is sent".
