# A wallet was slow to leave a cut-off node if its group had one DNS name

**Found by** a model, reading the code.

**How it showed.** A real wallet had one name for two scripted nodes. The one with its stream said that it was cut off. The other said twenty times that it was saving, and the stream stayed. With a URL for each, it moved.

**Cause.** The wallet found a node's mates by URL, so here it had none. Its status requests turned to the sound address by themselves, so all looked well until a payment had waited.

**Fix.** For one turn, the status and the stream keep to one address, and the name's other addresses count as mates. Moving the stream whenever the client prefers another address would be shorter, but any slow read would then move it.

**Cost.** A turn now keeps its URL and token, so a SIGHUP ends it, and the wallet connects anew. A balancer with one address still hides which node has the stream, until that refuses a transfer.

**Test.** `a_wallet_leaves_a_cut_off_node_if_the_group_has_one_name`, which was expected to fail. It counts an idle wallet's status requests, and so needs no clock.
