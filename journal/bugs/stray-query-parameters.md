# Some routes took unknown query parameters

**Found by** a model tester, reading the code.

**How it showed.** `/v1/addresses/A/balance?snapshot=5` gave the newest balance with no error, though the manual says that an unknown parameter is one.

**Cause.** Only routes that have parameters parsed the query.

**Fix.** One layer refuses any query at a route that takes none.

**Test.** `a_path_that_takes_no_parameters_refuses_them`.
