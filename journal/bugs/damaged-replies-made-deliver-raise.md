# A damaged reply made `deliver` raise or hang

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** Against a stand-in server: a huge `Content-Length`, a negative chunk size and a huge `retry_after_ms` raised in Python. A 101 hung TypeScript for ever.

**Cause.** Replies were read whole, only the HTTP library's own errors were caught, and Node reports a 101 by closing alone.

**Fix.** A reply is read in pieces, up to 16 MiB, and parsed as part of the attempt. Whatever is wrong with it counts against that node, and the next is asked.

**Tests.** "A damaged reply is undecided", for each client.
