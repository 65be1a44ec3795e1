# Pings filled a node's memory

**Found by** a model tester, reading the code, and then shown on real processes.

**How it showed.** A `read` token sent pings on one WebSocket and read nothing. The node grew by 2 GiB in 6 s.

**Cause.** The library queues each pong from inside its read, in a buffer with no limit, and reads on. So "a client that does not read is not read" held only for our own frames.

**Fix.** `Served::recv` flushes after a ping, before it reads again. The node and the watchtower both use it. A client's end caps its unsent bytes, for a server that does the same.
A cap alone would not do for the server: one frame of answers can be 10 MB, and 256 sockets could each fill such a cap.

**Test.** `a_client_that_pings_and_never_reads_is_no_longer_read`.
