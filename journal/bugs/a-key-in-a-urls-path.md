# A gateway's key in a URL's path was shown

**Found by** a model tester, on real processes: in logs, metrics and errors.

**Cause.** `ServiceUrl` hid only the user, the password and the query.

**Fix.** It shows the origin, and six digits of the path's hash, so that two gateways at one host can still be told apart.

**Cost.** Metrics' labels change for such URLs.

**Test.** `a_request_carries_the_password_and_its_errors_cannot`.
