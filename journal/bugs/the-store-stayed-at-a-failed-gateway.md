# The object store's client stayed at a failed gateway

Found by a model tester, on real processes. A gateway answered 503 while every new connection would have worked, and uploads stopped for 35 s or more.

**Cause.** That client had a plain pool, and was missed when all others learned to leave a bad connection.

**Fix.** Its requests go through `Endpoint::ask` too. Its name's addresses are now tried one after another, so the first request to one that is down fails.

**Test.** `a_request_after_a_failure_takes_a_new_connection`, in `node`.
