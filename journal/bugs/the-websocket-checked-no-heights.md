# Rust's WebSocket checked no heights

**Found by** a model tester, by reading. A Unix time as an offer's `until` locks money for centuries. `submit` and `deliver` refused it, and the WebSocket sent it. Only the docs warned.

**Cause.** The check decoded each transfer whole, and sat in the HTTP path.

**Fix.** It reads a view, and the sender of `Client::stream` runs it. The wallet service checks its orders when it takes them, and the load driver sends any height.

**Cost.** One parse of each transfer, with no allocation. A batch with a height far from its `valid_from` asks for the status.

**Test.** `a_time_or_a_date_as_a_height_is_not_sent`.
