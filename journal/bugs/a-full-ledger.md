# A ledger with all its connections taken

A model developer tried whether a crowd could keep a contest out. The ledger had 200 or 1,024 open files. The crowd kept 8,000 or 18,000 connections at it, idle or asking, and made each again when it was closed.
In seven runs, with 500 ms blocks and a window of 44, the contest got in: also from a node that started during the crowd, and once from the crowd's own address.

With 18,000 the node's probes timed out, as a new connection waits in the kernel's backlog while the oldest has its 250 ms. A member then holds nothing, which is safe.
The ledger takes four times its limit in new connections each second, so this needs a low `ulimit -Hn`. Nothing was changed. A ledger with all 30,000 was not tried.
